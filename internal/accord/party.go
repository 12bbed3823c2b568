package accord

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the steps by which parties that distrust each other set up an accord, without any of them
// seeing another's secrets:
//
//  1. Each party makes the keys of its own nodes ([Keygen]), and hands over the public halves.
//  2. One of the checkers' parties makes the opening key, to which the operator will encrypt what it
//     reveals ([ShareOpeningKey]). Each checker adds that key to its own file ([AcceptOpeningKey]).
//  3. Anybody puts the public keys into the terms ([Assemble]).
//
// When a node starts, it checks its secrets against the result ([config.Secrets.Identify]).

// Public is the contents of NAME.pub, the file of public keys that a party hands over to be put in the
// accord.
type Public struct {
	Key  wire.Key `toml:"key"`
	Draw wire.Key `toml:"draw,omitzero"` // only in the office's file and in opening.pub
}

// openingName names the files of the checkers' opening key: opening.pub and opening.age.
const openingName = "opening"

// Keygen makes the keys of a node, or of the operator, and writes two files to dir: NAME.key, which
// must stay secret, and NAME.pub. The name decides the role, as in "vault-3". Gateways and vaults all
// need the same retention key, which encrypts what the vaults store. Keygen copies it from operator.key
// in dir. Likewise, offices whose files are in one folder share their draw key.
//
// To replace a node's keys, pass its old ones as previous. The new file then keeps the secrets that are
// still needed for earlier epochs. Otherwise pass the zero value.
func Keygen(dir, name string, previous config.Secrets) error {
	s := previous
	s.Signing = NewSecret()
	role, _, _ := strings.Cut(name, "-")
	switch wire.Role(role) {
	case OperatorName:
		s.Retention = cmp.Or(s.Retention, NewSecret())
	case wire.Gateway, wire.Vault:
		if s.Retention != (wire.Key{}) {
			break
		}
		operator, err := config.LoadSecrets(filepath.Join(dir, OperatorName+".key"))
		if err != nil {
			return fmt.Errorf("%s needs the operator's key to be made first: %w", name, err)
		}
		copyRetention(&s, operator)
	case wire.Office:
		if err := setDrawKey(&s, dir); err != nil {
			return err
		}
	case wire.Tap, wire.Replica, wire.Checker, RegisterName:
	case wire.Replayer:
		return errors.New(`a replayer's key is made from its checker's: run "tapseal keys replayer"`)
	default:
		return fmt.Errorf("%q is neither %s nor ROLE-N with one of the roles %v", name, OperatorName, wire.Roles)
	}
	if err := SaveSecrets(s, filepath.Join(dir, name+".key")); err != nil {
		return err
	}
	return SavePublic(dir, name)
}

// SavePublic writes the NAME.pub that belongs to the NAME.key in dir.
func SavePublic(dir, name string) error {
	s, err := config.LoadSecrets(filepath.Join(dir, name+".key"))
	if err != nil {
		return err
	}
	public := Public{Key: s.Public()}
	if role, _, _ := strings.Cut(name, "-"); wire.Role(role) == wire.Office {
		public.Draw = publicDrawKey(s.Draw)
	}
	return config.Replace(filepath.Join(dir, name+".pub"), public, 0o644)
}

// setDrawKey gives an office the draw keys of the other offices in dir, or a new one if there are none.
func setDrawKey(s *config.Secrets, dir string) error {
	files, err := fs.Glob(os.DirFS(dir), string(wire.Office)+"-*.key")
	if err != nil {
		return err
	}
	var newest config.Secrets // A retired office's file may lack the last replacement.
	for _, file := range files {
		other, err := config.LoadSecrets(filepath.Join(dir, file))
		if err != nil {
			return err
		}
		if len(other.Retired) >= len(newest.Retired) && other.Draw != s.Draw && !slices.Contains(s.Retired, other.Draw) {
			newest = other
		}
	}
	fresh, _ := NewDrawKey()
	earlier := append(newest.Retired, s.Draw)
	s.Draw = cmp.Or(newest.Draw, fresh)
	keep(s, earlier)
	return nil
}

// ShareOpeningKey makes the checkers' opening key, and writes two files to dir:
// opening.pub, and opening.age, which is the secret half encrypted to the
// checkers whose .pub files are given.
//
// To replace the key, pass a checker's secrets as previous, and otherwise the zero value. opening.age then has the earlier
// keys too, after the new one. A checker that lost its key file needs them for the epochs before the amendment.
func ShareOpeningKey(dir string, checkers []string, previous config.Secrets) error {
	var recipients []age.Recipient
	for _, path := range checkers {
		var public Public
		if err := config.Read(path, &public); err != nil {
			return err
		}
		key, err := ssh.NewPublicKey(ed25519.PublicKey(public.Key[:]))
		if err != nil {
			return err
		}
		recipient, err := agessh.NewEd25519Recipient(key)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		recipients = append(recipients, recipient)
	}
	secret, opening, draw := NewOpeningKey()
	var encrypted bytes.Buffer
	w, err := age.Encrypt(&encrypted, recipients...)
	if err != nil {
		return err
	}
	retire(&previous, previous.Opening)
	for _, key := range append([]wire.Key{secret}, previous.Retired...) {
		if _, err := w.Write(key[:]); err != nil {
			return err
		}
	}
	write := CreateFile
	_, err = os.Lstat(filepath.Join(dir, openingName+".age"))
	if previous.Opening != (wire.Key{}) || errors.Is(err, fs.ErrNotExist) { // An earlier run may have been cut short.
		write = config.Replace
	}
	if err := errors.Join(w.Close(), write(filepath.Join(dir, openingName+".pub"), Public{Key: opening, Draw: draw}, 0o644)); err != nil {
		return err
	}
	return config.ReplaceFile(filepath.Join(dir, openingName+".age"), encrypted.Bytes(), 0o644)
}

// AcceptOpeningKey decrypts an opening.age, and adds the opening keys to a checker's key file. Anybody
// could have made the encrypted file, so [config.Secrets.Identify] later checks the key against the accord.
func AcceptOpeningKey(keyFile, encryptedFile string) error {
	s, err := config.LoadSecrets(keyFile)
	if err != nil {
		return err
	}
	identity, err := agessh.NewEd25519Identity(s.SigningKey())
	if err != nil {
		return err
	}
	encrypted, err := os.Open(encryptedFile)
	if err != nil {
		return err
	}
	defer encrypted.Close()
	retire(&s, s.Opening)
	recorder := &recordingIdentity{Identity: identity}
	plain, err := age.Decrypt(encrypted, recorder)
	s.OpeningSentTo = recorder.recipients
	if err == nil {
		_, err = io.ReadFull(plain, s.Opening[:])
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	for err == nil {
		var earlier wire.Key
		_, err = io.ReadFull(plain, earlier[:])
		if err == nil && !slices.Contains(s.Retired, earlier) {
			retire(&s, earlier)
		}
	}
	if err != io.EOF {
		return fmt.Errorf("%s holds no opening key for %s: %w", encryptedFile, keyFile, err)
	}
	return config.Replace(keyFile, s, 0o600)
}

// Assemble fills in the terms' public keys from the .pub files in dir, and gives the terms a random
// nonce. The error lists every file that is missing.
func Assemble(t *wire.Terms, dir string) error {
	var errs []error
	load := func(name string) (public Public) {
		errs = append(errs, config.Read(filepath.Join(dir, name+".pub"), &public))
		return public
	}
	t.Nonce, t.Operator = wire.Hash(NewSecret()), load(OperatorName).Key
	checkers := load(openingName)
	t.OpeningKey, t.CheckersDrawKey = checkers.Key, checkers.Draw
	for i, n := range t.Nodes {
		public := load(n.Name)
		t.Nodes[i].Key, t.DrawKey = public.Key, cmp.Or(t.DrawKey, public.Draw)
		if n.Role == wire.Office && public.Key != (wire.Key{}) && public.Draw != t.DrawKey {
			errs = append(errs, fmt.Errorf(`%s has another draw key than the first office: run "tapseal keys new" for it `+
				"in the folder that has the first one's .key file", n.Name))
		}
	}
	return errors.Join(errs...)
}
