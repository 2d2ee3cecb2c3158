package config

import (
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// CheckVoteLogOwner is [signer.CheckLogOwner] for keys that may be in no member set yet. Their owner key is that of the member file
// beside keyFile, if hasKey accepts its identity key. That file is optional, so without a valid one nothing is checked.
func CheckVoteLogOwner(keyFile string, logPaths [2]string, hasKey func(identityKey protocol.PublicKey) bool) error {
	if member, err := loadAdjacentMember(keyFile); err == nil && hasKey(member.IdentityKey) {
		return signer.CheckLogOwner(member.OwnerKey, logPaths)
	}
	return nil
}

func loadAdjacentMember(keyFile string) (*document.Member, error) {
	content, _ := ReadDocumentFile(filepath.Join(filepath.Dir(keyFile), MemberFileName))
	return document.ParseMember(content)
}
