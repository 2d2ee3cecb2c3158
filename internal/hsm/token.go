//go:build cgo && unix

package hsm

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/pkcs11"
)

// These constants of PKCS#11 3.0 are missing from the library.
const (
	keyTypeEdwards          = 0x40
	mechanismEdwardsKeyPair = 0x1055
	mechanismEdDSA          = 0x1057
)

var (
	// ed25519Parameters is the DER of the object identifier 1.3.101.112.
	ed25519Parameters = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}
	// pointPrefix is the DER header of an octet string that holds a public key. Some tokens omit it.
	pointPrefix = []byte{0x04, ed25519.PublicKeySize}

	errNoKey = errors.New("no Ed25519 key has this label")
)

type session struct {
	module   *pkcs11.Ctx
	handle   pkcs11.SessionHandle
	keyLabel string
}

func (key Key) useSession(pin string, flags uint, use func(session) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("tokenLabel=%q keyLabel=%q: %w", key.TokenLabel, key.KeyLabel, err)
		}
	}()
	module := pkcs11.New(key.Module)
	if module == nil {
		return fmt.Errorf("cannot load module=%q, expected a PKCS#11 library", key.Module)
	}
	defer module.Destroy()
	if err := module.Initialize(); err != nil {
		return err
	}
	defer func() { _ = module.Finalize() }()
	slots, err := module.GetSlotList(true)
	if err != nil {
		return err
	}
	slots = slices.DeleteFunc(slots, func(slot uint) bool {
		token, err := module.GetTokenInfo(slot)
		return err != nil || token.Label != key.TokenLabel
	})
	if len(slots) != 1 {
		return fmt.Errorf("%d tokens have this label, expected 1", len(slots))
	}
	handle, err := module.OpenSession(slots[0], pkcs11.CKF_SERIAL_SESSION|flags)
	if err != nil {
		return err
	}
	defer func() { _ = module.CloseSession(handle) }()
	if err := module.Login(handle, pkcs11.CKU_USER, pin); err != nil {
		return err
	}
	return use(session{module, handle, key.KeyLabel})
}

func (s session) buildTemplate(class uint, further ...*pkcs11.Attribute) []*pkcs11.Attribute {
	return append([]*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards),
		pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, s.keyLabel),
	}, further...)
}

func (s session) findObject(class uint) (pkcs11.ObjectHandle, error) {
	if err := s.module.FindObjectsInit(s.handle, s.buildTemplate(class)); err != nil {
		return 0, err
	}
	objects, _, err := s.module.FindObjects(s.handle, 2)
	switch err = errors.Join(err, s.module.FindObjectsFinal(s.handle)); {
	case err != nil:
		return 0, err
	case len(objects) == 0:
		return 0, errNoKey
	case len(objects) > 1:
		return 0, errors.New("several Ed25519 keys have this label, expected 1")
	}
	return objects[0], nil
}

// ReadPublicKey returns the public half of key.
func (key Key) ReadPublicKey(pin string) (publicKey [ed25519.PublicKeySize]byte, err error) {
	err = key.useSession(pin, 0, func(s session) error {
		object, err := s.findObject(pkcs11.CKO_PUBLIC_KEY)
		if err != nil {
			return err
		}
		attributes, err := s.module.GetAttributeValue(s.handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
		if err != nil {
			return err
		}
		point := attributes[0].Value
		if len(point) > len(publicKey) {
			point = bytes.TrimPrefix(point, pointPrefix)
		}
		if len(point) != len(publicKey) {
			return fmt.Errorf("publicKeySize=%d, expected %d", len(point), len(publicKey))
		}
		copy(publicKey[:], point)
		return nil
	})
	return publicKey, err
}

// SignMessage returns the token's unverified signature of message.
func (key Key) SignMessage(pin string, message []byte) (signature []byte, err error) {
	err = key.useSession(pin, 0, func(s session) error {
		object, err := s.findObject(pkcs11.CKO_PRIVATE_KEY)
		if err == nil {
			err = s.module.SignInit(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, object)
		}
		if err == nil {
			signature, err = s.module.Sign(s.handle, message)
		}
		return err
	})
	return signature, err
}

// CreateIfMissing creates a key pair that cannot be extracted, unless the token has a private key with
// the label. It derives the pair from seed, or lets the token generate it if seed is nil.
func (key Key) CreateIfMissing(pin string, seed []byte) error {
	return key.useSession(pin, pkcs11.CKF_RW_SESSION, func(s session) error {
		if _, err := s.findObject(pkcs11.CKO_PRIVATE_KEY); !errors.Is(err, errNoKey) {
			return err
		}
		id, curve := pkcs11.NewAttribute(pkcs11.CKA_ID, rand.Text()), pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, ed25519Parameters)
		public := s.buildTemplate(pkcs11.CKO_PUBLIC_KEY, id, curve, pkcs11.NewAttribute(pkcs11.CKA_VERIFY, true))
		private := s.buildTemplate(pkcs11.CKO_PRIVATE_KEY, id, pkcs11.NewAttribute(pkcs11.CKA_SIGN, true), pkcs11.NewAttribute(pkcs11.CKA_PRIVATE, true),
			pkcs11.NewAttribute(pkcs11.CKA_SENSITIVE, true), pkcs11.NewAttribute(pkcs11.CKA_EXTRACTABLE, false))
		if seed == nil {
			_, _, err := s.module.GenerateKeyPair(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdwardsKeyPair, nil)}, public, private)
			return err
		}
		point := slices.Concat(pointPrefix, ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
		publicObject, err := s.module.CreateObject(s.handle, append(public, pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, []byte(point))))
		if err != nil {
			return err
		}
		if _, err := s.module.CreateObject(s.handle, append(private, curve, pkcs11.NewAttribute(pkcs11.CKA_VALUE, seed))); err != nil {
			return errors.Join(err, s.module.DestroyObject(s.handle, publicObject))
		}
		return nil
	})
}
