// Package hsm uses an Ed25519 key in a PKCS#11 token. Each call loads the module, logs in and unloads it again.
package hsm

// Key locates a key pair. It holds no secret.
type Key struct {
	// Module is the path of the token's PKCS#11 library.
	Module     string `json:"module"`
	TokenLabel string `json:"token_label"`
	KeyLabel   string `json:"key_label"`
}
