// Tapseal-tap is the program inside the sealed box on each of the operator's network links. Both the
// operator and the inspection office must be able to read and trust all of it, so it contains the tap
// and no other role. docs/inspect/tap.md says what to read, and in what order.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/core/wire"
)

func main() { daemon.Exit("tapseal-tap", run(daemon.UntilSignal())) }

func run(ctx context.Context) error {
	var (
		f           daemon.Flags
		certificate daemon.TLSFlags
		options     tap.Options
	)
	flag.Func("accord", "The accord's `file`.", once(&f.Accord))
	flag.Func("key", "The `file` with the tap's secret key, by which the accord gives its name.", once(&f.Key))
	flag.Func("data", "The `folder` in which the tap keeps the accord's amendments.", once(&f.Data))
	flag.StringVar(&f.Listen, "listen", "", "The `host:port` at which to listen for other nodes, if the address in the accord is forwarded to it.")
	flag.StringVar(&f.Monitor, "monitor", "", "The `host:port` at which to serve /metrics, /healthz and /readyz.")
	flag.Func("threads", "The most threads to run at once (default: one for each core).", func(s string) (err error) {
		f.Threads, err = strconv.Atoi(s) // flag.Int would read 010 as octal
		return err
	})
	flag.TextVar(&f.LogLevel, "log-level", f.LogLevel, "The `level` to log: debug, info, warn or error. Also $TAPSEAL_LOG_LEVEL.")
	flag.DurationVar(&f.Drain, "drain", wire.LongestDrain, "How long answers may run on after SIGTERM.")
	flag.DurationVar(&f.Linger, "linger", 0, "How much of --drain to take new clients (10s if /health is being polled).")
	flag.BoolFunc("balanced", "Close the port after --linger, for a balancer with no health checks. With =false, never close it.", func(s string) error {
		balanced, err := strconv.ParseBool(s)
		f.Balanced = &balanced
		return err
	})
	flag.Func("proxy-protocol-from", "The `addresses` or ranges of balancers that send the PROXY protocol, with commas between them.",
		addNetworks(&options.ProxyProtocolFrom))
	flag.Func("forwarded-for-from", "The `addresses` or ranges of balancers that end TLS and add X-Forwarded-For, with commas between them.",
		addNetworks(&options.ForwardedForFrom))
	flag.StringVar(&certificate.TLSCert, "tls-cert", "", "For an https address, the `file` of its certificate chain, in PEM. It is read again when it changes.")
	flag.StringVar(&certificate.TLSKey, "tls-key", "", "The `file` of that certificate's key.")
	flag.StringVar(&options.ProxyCertificates, "proxy-cert", "", "If proxies end TLS in front of the tap, the `file` of their certificates, in PEM. It may change at any time.")
	flag.Float64Var(&options.MaxRate, "max-rate", 0, "Refuse requests beyond this `number` a second, to protect links that share this one's gateways or machine.")
	version := flag.Bool("version", false, "Print the version of this binary.")
	if level := os.Getenv("TAPSEAL_LOG_LEVEL"); level != "" && flag.Set("log-level", level) != nil {
		return errors.New("TAPSEAL_LOG_LEVEL must be debug, info, warn or error")
	}
	flag.Parse()
	if *version {
		fmt.Println(daemon.Version("tapseal-tap"))
		return nil
	}
	if f.Accord == "" || f.Key == "" || f.Data == "" || flag.NArg() > 0 {
		return errors.New("give --accord, --key and --data, and nothing but flags; see tapseal-tap --help")
	}

	self, err := f.Open(identify)
	if err != nil {
		return err
	}
	defer self.Close()
	role := daemon.Following(quorum.Follow, func(ctx context.Context, self *node.Self) (err error) {
		options.TLS, err = certificate.PublicTLS(ctx, self)
		if err != nil {
			return err
		}
		return tap.Run(ctx, self, options)
	})
	return f.Serve(ctx, self, self.Monitor(), daemon.Tuned(role))
}

// once sets a flag that a later one must not override, since it says which node this is.
func once(value *string) func(string) error {
	return func(s string) error {
		if *value != "" && *value != s {
			return errors.New("it is given twice with different values, and takes only one")
		}
		*value = s
		return nil
	}
}

// identify returns the accord's tap whose key is in s.
func identify(s config.Secrets, a *wire.Accord) (wire.Node, error) {
	n, err := s.Node(a)
	if err == nil && n.Role != wire.Tap {
		err = fmt.Errorf("this binary runs only taps, and the key is that of %s: use tapseald", n.Name)
	}
	return n, err
}

// addNetworks returns the parser of a flag that lists networks.
func addNetworks(networks *[]api.Network) func(string) error {
	return func(list string) error {
		for address := range strings.SplitSeq(list, ",") {
			var n api.Network
			if err := n.UnmarshalText([]byte(address)); err != nil {
				return err
			}
			*networks = append(*networks, n)
		}
		return nil
	}
}
