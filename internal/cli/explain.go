package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/explain"
	"github.com/tapseal/tapseal/internal/site"
)

// BuiltIn returns the replayer of a model that is built into this program, or nil. It is itself nil in a release.
type BuiltIn func(*wire.Model) inference.Replayer

// VaultFlags are those of the commands that the operator runs inside its site.
type VaultFlags struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"The folder with accord.toml, and a vault's key in keys/."`
}

func (c VaultFlags) vault() (*node.Self, error) {
	a, err := loadSiteAccord(site.Dir(c.Dir))
	if err != nil {
		return nil, err
	}
	vaults, keys := a.Directory().StayingNames(wire.Vault), site.Dir(c.Dir).KeyNames()
	i := slices.IndexFunc(vaults, func(name string) bool { return slices.Contains(keys, name) })
	if i < 0 {
		return nil, errors.New("only the operator can read what was drawn: run this inside its site, with the key of a vault in keys/")
	}
	return ClientFlags{Dir: c.Dir, As: vaults[i]}.anySelf()
}

type explainCmd struct {
	VaultFlags
	Epoch         uint64        `required:"" placeholder:"N" help:"The challenge's epoch."`
	Index         uint32        `required:"" placeholder:"I" help:"The challenge's number in its epoch, as the office gives it."`
	Engine        string        `placeholder:"URL" help:"Replay on this server (default: one that gave the answer)."`
	EngineKeyFile string        `type:"existingfile" placeholder:"FILE" help:"A file with the server's API key."`
	Timeout       time.Duration `default:"1m" help:"How long the server may take over a token."`
	OutputFlags
}

func (c explainCmd) Run(ctx context.Context, builtIn BuiltIn) error {
	self, err := c.vault()
	if err != nil {
		return err
	}
	e, err := explain.Challenge(ctx, self, c.Epoch, c.Index, func(m *wire.Model, url string) (inference.Replayer, error) {
		if builtIn != nil && builtIn(m) != nil {
			return builtIn(m), nil
		} else if c.Engine == "" && url == "" {
			return nil, errors.New("no server was named")
		}
		server, err := connect(cmp.Or(c.Engine, url), c.EngineKeyFile, c.Timeout)
		if err != nil {
			return nil, err
		}
		return server.Replayer(m), nil
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(e)
	}
	if e.Reason != "" {
		e.Verdict += " (" + e.Reason + ")"
	}
	for _, line := range [][2]string{{"verdict", e.Verdict}, {"id", e.ID}, {"model", e.Model}, {"gateway", e.Gateway}, {"engine", e.Engine}} {
		if line[1] != "" {
			fmt.Printf("%-10s %s\n", line[0], line[1])
		}
	}
	for _, url := range e.OtherEngines {
		fmt.Printf("%-10s %s\n", "engine", url)
	}
	if e.FirstDifference != nil {
		fmt.Printf("differs    from byte %d of the answer\ncommitted  %q\nreplayed   %q\n", *e.FirstDifference, e.Committed, e.Replayed)
	}
	fmt.Println(e.Note)
	return nil
}
