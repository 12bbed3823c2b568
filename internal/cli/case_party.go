package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/site"
)

// This file gets a party its copy of the cases. The office and the checkers ask the replicas. Those do not answer the
// operator, which asks the office's console.

// operatorRole stands for the operator's own key, which is no node's.
const operatorRole wire.Role = accord.OperatorName

type partyFlags struct {
	Dir     string `required:"" type:"path" placeholder:"D" help:"The folder that holds accord.toml and keys/."`
	As      string `placeholder:"NAME" help:"Use this key in keys/, such as checker-1 (default: the first that fits)."`
	Console string `placeholder:"URL" help:"The address of the office's console (default: the accord's)."`
}

// A party is whoever runs a command, with the verified cases.
type party struct {
	partyFlags
	accord  *wire.Accord
	secrets config.Secrets
	self    *node.Self // nil for the operator
	cases   evidence.Cases
}

// party takes the first key in the folder that has one of the roles, and reads the cases with it.
func (f partyFlags) party(ctx context.Context, roles ...wire.Role) (_ *party, err error) {
	p, dir := &party{partyFlags: f}, site.Dir(f.Dir)
	if p.accord, err = loadSiteAccord(dir); err != nil {
		return nil, err
	}
	var names []string
	for _, role := range roles {
		names = append(names, p.accord.Directory().NamesSince(role, 0)...)
		if role == operatorRole {
			names = append(names, accord.OperatorName)
		}
	}
	usable := func(name string) bool { return cmp.Or(f.As, name) == name && slices.Contains(dir.KeyNames(), name) }
	i := slices.IndexFunc(names, usable)
	if i < 0 {
		return nil, fmt.Errorf("this needs the key of %s, in %s", strings.Join(names, " or "), filepath.Dir(dir.Key("")))
	}
	p.As = names[i]
	if p.As == accord.OperatorName {
		return p, p.readDocket(ctx)
	}
	if p.self, err = (ClientFlags{Dir: f.Dir, As: p.As}).Self(); err != nil {
		return nil, err
	}
	facts, err := recount.CasesSince(ctx, p.self, new(recount.Reading))
	p.accord, p.secrets, p.cases = p.self.Accord(), p.self.Secrets, p.cases.With(facts...)
	return p, err
}

func (p *party) readDocket(ctx context.Context) (err error) {
	if p.secrets, err = config.LoadSecrets(site.Dir(p.Dir).Key(p.As)); err != nil {
		return err
	}
	var docket cases.Docket
	if err := p.post(ctx, "/docket", "pass", &cases.Pass{Unix: time.Now().Unix()}, &docket); err != nil {
		return err
	}
	if p.accord, p.cases, err = docket.Verify(p.accord); err != nil {
		return Failed(fmt.Errorf("the console's cases do not verify: %w", err))
	}
	return nil
}

// maxDocket is the most bytes that are read from the console.
const maxDocket = 256 << 20

// busyRetries is how often a console is asked again while it rations its public routes.
const busyRetries = 10

// post signs a statement, sends it to a console as a field of a JSON object, and decodes the answer. It tries each
// office in turn until one takes or refuses it, and stays with that one. Two that both take it file one fact.
func (p *party) post(ctx context.Context, path, field string, s wire.Statement, answer any) (err error) {
	consoles := evidence.Consoles(p.accord)
	if p.Console != "" {
		consoles = []string{strings.TrimSuffix(p.Console, "/")}
	}
	if !strings.HasPrefix(cmp.Or(consoles...), "http") {
		return errors.New("give the console's address, as in --console https://office.example")
	}
	wire.Sign(p.accord, s, p.As, p.secrets.SigningKey())
	body, _ := json.Marshal(map[string][]byte{field: wire.Marshal(s)}) // That cannot fail.
	for _, console := range consoles {
		status, failure := p.postTo(ctx, console+"/api/v1"+path, body, answer)
		for n := 0; status == http.StatusTooManyRequests && n < busyRetries && sleep.For(ctx, time.Second); n++ {
			status, failure = p.postTo(ctx, console+"/api/v1"+path, body, answer)
		}
		if failure == nil || status == http.StatusBadRequest {
			p.Console = console
			return failure
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (p *party) postTo(ctx context.Context, url string, body []byte, answer any) (status int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := p.client().Do(request)
	if err != nil {
		return 0, fmt.Errorf("cannot reach the office's console, which must be called from outside the site: %w", err)
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxDocket))
	if response.StatusCode == http.StatusOK && decoder.Decode(answer) == nil {
		return response.StatusCode, nil
	}
	refusal := struct{ Error string }{"Is that the address of the office's console?"}
	_ = decoder.Decode(&refusal)
	status = response.StatusCode
	return status, fmt.Errorf("%s answered %d: %q", request.URL.Redacted(), status, refusal.Error)
}

// client also trusts the folder's ca.pem, if it has one. It follows no redirect, which would turn a POST into a GET.
func (p *party) client() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if authority, err := os.ReadFile(filepath.Join(p.Dir, "ca.pem")); err == nil {
		system, _ := x509.SystemCertPool()
		transport.TLSClientConfig = &tls.Config{RootCAs: cmp.Or(system, x509.NewCertPool())}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, Timeout: time.Minute, CheckRedirect: stay}
}

// send files a reply or an opinion through the console, and prints its case.
func (p *party) send(ctx context.Context, flags OutputFlags, f evidence.CaseFact) error {
	if err := p.post(ctx, "/statements", "statement", f, new(struct{})); err != nil {
		return err
	}
	return printCase(flags, p.cases.With(f).Named(f.CaseID().String()))
}
