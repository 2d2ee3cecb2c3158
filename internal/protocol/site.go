package protocol

import (
	"fmt"
	"strings"

	"laketon.example/laketon/internal/protocol/codec"
)

// MaxSiteLength is the size limit of [Member.Site] in bytes.
const MaxSiteLength = 32

// ValidateSite returns nil if site has at most MaxSiteLength lower-case ASCII letters, digits and hyphens.
func ValidateSite(site string) error {
	if len(site) > MaxSiteLength || strings.Trim(site, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
		return fmt.Errorf("site=%.80q, expected at most %d lower-case ASCII letters, digits and hyphens", site, MaxSiteLength)
	}
	return nil
}

// SiteAssignment sets the site of a member that stays or joins. An empty Site removes it.
type SiteAssignment struct {
	Member MemberID `json:"member"`
	Site   string   `json:"site"`
}

// Transcode implements [codec.Value].
func (assignment *SiteAssignment) Transcode(c *codec.Codec) {
	assignment.Member.Transcode(c)
	c.String(&assignment.Site, MaxSiteLength)
}

// transcodeMembers transcodes a list of members and, from FormatV2 on, the site of each in the same order.
func transcodeMembers(c *codec.Codec, members *[]Member, format Format) {
	codec.Slice(c, members, MaxMemberCount)
	if format == FormatV1 {
		return
	}
	for index := range *members {
		c.String(&(*members)[index].Site, MaxSiteLength)
	}
}

func (member *Member) validateSite(format Format) error {
	if format == FormatV1 && member.Site != "" {
		return fmt.Errorf("member %q has site=%.80q, expected none in a member set of version 1", member.Name, member.Site)
	}
	if err := ValidateSite(member.Site); err != nil {
		return fmt.Errorf("member %q: %w", member.Name, err)
	}
	return nil
}
