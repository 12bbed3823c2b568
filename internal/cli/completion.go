package cli

import "fmt"

// completionCmd prints the few lines that make a shell ask this program for completions. The shell then runs it
// with the unfinished command line in $COMP_LINE, and kongplete answers from [Commands], so nothing goes stale.
type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (completionCmd) Help() string {
	return `Add one of these lines to your shell's start-up file:

    source <(tapseal completion bash)
    source <(tapseal completion zsh)    # after compinit
    tapseal completion fish | source`
}

// Each shell offers the names of files when the program has nothing to offer.
var completionScripts = map[string]string{
	"bash": "complete -o default -C tapseal tapseal",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C tapseal tapseal",
	"fish": "complete -c tapseal -a '(COMP_LINE=(commandline -cp) tapseal)'",
}

func (c completionCmd) Run() error {
	fmt.Println(completionScripts[c.Shell])
	return nil
}
