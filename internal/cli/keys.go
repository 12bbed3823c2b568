package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
)

// keysCmd makes one party's keys. The opening key is a key pair that the three checkers share. The operator
// encrypts each sampled request and answer to it, so that only the checkers can read them. docs/operate/deploy.md
// gives the order of the steps.
type keysCmd struct {
	New      keysNewCmd      `cmd:"" help:"Make NAME.key, to keep, and NAME.pub, to hand over, for each name."`
	Opening  keysOpeningCmd  `cmd:"" help:"As one of the checkers, make their shared opening key and encrypt it to all three."`
	Accept   keysAcceptCmd   `cmd:"" help:"As a checker, add the opening key to your own key file."`
	Keep     keysKeepCmd     `cmd:"" help:"Mend a key file that was made without --replacing, or before a rotation."`
	Replayer keysReplayerCmd `cmd:"" help:"As a checker, write the key file for your replayers. It can neither vote nor decrypt."`

	Retention keysRetentionCmd `cmd:"" help:"As the operator, rotate the key that encrypts what the vaults store."`
	Withdraw  keysWithdrawCmd  `cmd:"" help:"Take a stolen key out of force: a tap's as the operator, or a replica's or a checker's as its holder."`
}

type keysNewCmd struct {
	Dir       string   `required:"" type:"path" placeholder:"DIR" help:"Where to write the keys. Use one for all offices."`
	Replacing string   `type:"existingdir" placeholder:"DIR" help:"When rotating keys: the folder of the old ones. The new key files keep their shared and earlier secrets."`
	Names     []string `arg:"" help:"Names of nodes, such as replica-0, or \"operator\". Make the operator's key before those of its gateways and vaults."`
}

func (c keysNewCmd) Run() error {
	if err := disk.Folder(c.Dir).MkdirForNode(); err != nil {
		return err
	}
	unfinished := slices.ContainsFunc(c.Names, func(name string) bool {
		_, err := os.Lstat(filepath.Join(c.Dir, name+".pub"))
		return err != nil
	})
	for _, name := range c.Names {
		var previous config.Secrets
		if c.Replacing != "" {
			var err error
			if previous, err = config.LoadSecrets(filepath.Join(c.Replacing, name+".key")); err != nil {
				return err
			}
		}
		made, err := config.LoadSecrets(filepath.Join(c.Dir, name+".key"))
		if err == nil && unfinished && made.Signing != previous.Signing { // An earlier run was cut short.
			fmt.Printf("%s.key was there already, and is kept.\n", name)
			err = accord.SavePublic(c.Dir, name)
		} else {
			err = accord.Keygen(c.Dir, name, previous)
		}
		if err != nil {
			return err
		}
		if c.Replacing == "" {
			continue
		}
		if err := accord.NoteNext(c.Dir, c.Replacing, name); err != nil {
			fmt.Fprintf(os.Stderr, "The amendment will need --new-key, since %v.\n", err)
		}
	}
	fmt.Printf("Hand over the .pub files in %s, and never the .key files.\n", c.Dir)
	return nil
}

type keysOpeningCmd struct {
	Dir      string   `required:"" type:"existingdir" placeholder:"DIR" help:"Where to write opening.pub and opening.age."`
	Key      string   `type:"existingfile" placeholder:"FILE" help:"When replacing the key: your checker's .key file. The earlier opening keys are then handed over too."`
	Checkers []string `arg:"" type:"existingfile" help:"The three checkers' .pub files."`
}

func (c keysOpeningCmd) Run() error {
	var previous config.Secrets
	if c.Key != "" {
		var err error
		if previous, err = config.LoadSecrets(c.Key); err != nil {
			return err
		}
		if previous.Opening == (wire.Key{}) {
			return fmt.Errorf("%s holds no opening key: give the key file of a checker that has not lost it", c.Key)
		}
	}
	if err := accord.ShareOpeningKey(c.Dir, c.Checkers, previous); err != nil {
		return err
	}
	fmt.Println(`Hand over opening.pub. Each checker, you too, then runs "tapseal keys accept" on opening.age.`)
	return nil
}

type keysAcceptCmd struct {
	Key    string `required:"" type:"existingfile" placeholder:"FILE" help:"Your checker's .key file."`
	Sealed string `arg:"" type:"existingfile" help:"The opening.age that you were sent."`
}

func (c keysAcceptCmd) Run() error { return accord.AcceptOpeningKey(c.Key, c.Sealed) }

type keysKeepCmd struct {
	Key string `required:"" type:"existingfile" placeholder:"FILE" help:"The new .key file."`
	Old string `arg:"" type:"existingfile" help:"The one that it replaces, whose draw, opening or retention keys are still needed."`
}

func (c keysKeepCmd) Run() error { return accord.KeepEarlierKeys(c.Key, c.Old) }

type keysReplayerCmd struct {
	Key string `required:"" type:"existingfile" placeholder:"FILE" help:"Your checker's .key file."`
	Out string `required:"" type:"path" placeholder:"FILE" help:"Where to write the replayers' key."`
}

func (c keysReplayerCmd) Run() error {
	if err := accord.WriteReplayerKey(c.Key, c.Out); err != nil {
		return err
	}
	fmt.Printf("Give %s to each of your replayers, and never the checker's own key file.\n", c.Out)
	return nil
}
