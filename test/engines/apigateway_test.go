package engines

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// This file runs the code of docs/operate/api-gateway.md, and changes only its addresses, paths and secret.

const (
	guideSecret = "a secret of the operator's"
	luaModule   = "/usr/lib/nginx/modules/ngx_http_lua_module.so" // as Debian installs it
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func writeFile(t *testing.T, dir, name, text string) (path string) {
	t.Helper()
	path = filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// guideBlock returns the guide's nth block of code in a language, counting from 0.
func guideBlock(t *testing.T, language string, n int) string {
	blocks := regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(readFile(t, "../../docs/operate/api-gateway.md"), -1)
	if len(blocks) <= n {
		t.Fatalf("the guide has %d blocks of %s", len(blocks), language)
	}
	return blocks[n][1]
}

func outputOf(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	command.Stderr = t.Output()
	out, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(out))
}

func issueKey(t *testing.T, customer, plan string, paidFor time.Duration) string {
	command := exec.Command("sh", "-ec", guideBlock(t, "sh", 0))
	command.Env = append(os.Environ(), "SECRET="+guideSecret, "CUSTOMER="+customer, "PLAN="+plan, fmt.Sprint("PAID_UNTIL=", time.Now().Add(paidFor).Unix()))
	return outputOf(t, command)
}

// startNginx runs one of the guide's servers in front of another, and returns its URL and the folder with its logs.
func startNginx(t *testing.T, server, upstream string) (url, logs string) {
	dir, address := t.TempDir(), "127.0.0.1:"+enginetest.FreePort(t)
	server = regexp.MustCompile(`listen .*;`).ReplaceAllString(server, "listen "+address+";")
	server = regexp.MustCompile(`proxy_pass .*;`).ReplaceAllString(server, "proxy_pass "+upstream+";")
	server = strings.NewReplacer("/var/log/nginx", dir, "SECRET", guideSecret).Replace(server)
	const frame = `load_module /usr/lib/nginx/modules/ndk_http_module.so; load_module ` + luaModule + `;
		daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http { client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
		access_log off; %s }`
	nginx := exec.Command("nginx", "-e", "stderr", "-p", dir, "-c", writeFile(t, dir, "nginx.conf", fmt.Sprintf(frame, server)))
	nginx.Stderr = t.Output()
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		nginx.Process.Kill()
		nginx.Wait()
	})
	harness.Eventually(t, "nginx", func() bool { status, _ := harness.Get("http://" + address + "/v1/models"); return status != 0 })
	return "http://" + address, dir
}

const traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

func postWithKey(t *testing.T, url, key, body string) (_ harness.Answer, retryAfter string) {
	path := "/v1/chat/completions"
	if strings.Contains(body, `"input"`) {
		path = "/v1/responses"
	}
	request, _ := http.NewRequest(http.MethodPost, url+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Traceparent": {traceparent}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	return harness.ReadAnswer(body, response), response.Header.Get("Retry-After")
}

func idOf(response []byte) string {
	return string(regexp.MustCompile(`"id":"(?:chatcmpl-|resp_)(\w+)"`).FindSubmatch(response)[1])
}

// hangsUp is the trace by which awaitingHangUp knows the request of hangUp.
const hangsUp = "00-11111111111111111111111111111111-1111111111111111-01"

// awaitingHangUp returns the URL of a proxy that slows that request's stream, and withholds its end. A small model
// could otherwise finish before the client's leaving had reached it.
func awaitingHangUp(t *testing.T, engine string) string {
	proxy := enginetest.Proxy(t, engine)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Header.Get("Traceparent") != hangsUp {
			return nil
		}
		whole, err := io.ReadAll(r.Body)
		r.Body.Close()
		stream, _, _ := strings.Cut(string(whole), "data: [DONE]")
		slowed, w := io.Pipe()
		r.Body = slowed
		context.AfterFunc(r.Request.Context(), func() { w.Close() })
		go func() {
			for event := range strings.SplitAfterSeq(stream, "\n\n") {
				if _, err := io.WriteString(w, event); err != nil {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
		}()
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// hangUp reads so many events of a long stream, as a client that sends X-Api-Key, and returns the answer's id.
func hangUp(t *testing.T, url, key string, events int) (id string) {
	body := `{"model":"` + name + `","messages":[{"role":"user","content":"Tell me about river."}],` +
		`"stream":true,"ignore_eos":true,"temperature":0}`
	request, _ := http.NewRequest(http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
	request.Header.Set("X-Api-Key", key)
	request.Header.Set("Traceparent", hangsUp)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); events > 0; {
		if !lines.Scan() {
			t.Fatalf("the stream ended early, with the status %s", response.Status)
		}
		if strings.HasPrefix(lines.Text(), "data: ") {
			id, events = idOf(lines.Bytes()), events-1
		}
	}
	return id
}

func TestTheGuidesAPIGatewayDoesKeysLimitsAndBilling(t *testing.T) {
	for _, tool := range []string{"nginx", "openssl"} {
		harness.Tool(t, tool)
	}
	if _, err := os.Stat(luaModule); err != nil {
		harness.Tool(t, "libnginx-mod-http-lua") // which skips the test, or fails it under CI
	}
	c := newCluster(t)
	engine := enginetest.Start(t, recipe(2))
	guarded, inside := startNginx(t, guideBlock(t, "nginx", 0), awaitingHangUp(t, engine.URL))
	staffKey := writeFile(t, t.TempDir(), "key", issueKey(t, "tapseal", "staff", time.Hour))
	c.Up("--taps=1", "--vaults=3", "--engine="+name+"="+guarded, "--engine-key-file="+staffKey, "--replay-engine="+name+"="+engine.URL)
	link, outside := startNginx(t, guideBlock(t, "nginx", 1), c.Links[0])

	alice, bob := issueKey(t, "alice", "pro", time.Hour), issueKey(t, "bob", "pro", time.Hour)
	for _, refused := range []struct {
		key    string
		status int
		code   string
	}{
		{"nobody.none", 401, "invalid_api_key"},
		{strings.Replace(alice, "alice", "mallory", 1), 401, "invalid_api_key"},
		{issueKey(t, "carol", "pro", -time.Hour), 402, "payment_required"},
		{issueKey(t, "dave", "free", time.Hour), 403, "permission_denied"},
	} {
		answer, _ := postWithKey(t, link, refused.key, question(0, true))
		wantError(t, answer, refused.status, refused.code)
	}

	// nginx keeps a tab before a header's value, and a tap does not. Go's client would trim it.
	conn, err := net.Dial("tcp", strings.TrimPrefix(link, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	body := question(0, false)
	fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: x\r\nAuthorization:\tBearer %s\r\nContent-Length: %d\r\n\r\n%s", issueKey(t, "erin", "pro", time.Hour), len(body), body)
	if line, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 401 ") {
		t.Errorf("a request whose customer the meter cannot read gets %q", line)
	}

	var answers []harness.Answer
	var bill []string
	wantAnswer := func(customer string, answer harness.Answer) {
		t.Helper()
		shown, err := openaiclient.ReadAnswer(answer.Response)
		if answer.Status != http.StatusOK || err != nil || !shown.HasUsage {
			t.Fatalf("%s got status %d and %s: %v", customer, answer.Status, answer.Response, err)
		}
		answers = append(answers, answer)
		u := shown.Usage
		bill = append(bill, fmt.Sprintln(customer, idOf(answer.Response), u.Prompt, u.Completion, 0, name, shown.Cached))
	}
	answer, retryAfter := postWithKey(t, link, alice, question(0, false))
	for answer.Status != http.StatusTooManyRequests && len(answers) < 50 {
		wantAnswer("alice", answer)
		answer, retryAfter = postWithKey(t, link, alice, question(len(answers), false))
	}
	wantError(t, answer, http.StatusTooManyRequests, "rate_limit_exceeded")
	if retryAfter != "10" || len(answers) < 6 {
		t.Errorf("after %d answers, Retry-After is %q", len(answers), retryAfter)
	}
	responses := `{"model":"` + name + `","input":"Tell me about river.","max_output_tokens":%d,"temperature":0,"stream":%t}`
	for _, body := range []string{
		`{"stream_options":{"include_usage":true},` + question(0, true)[1:],
		fmt.Sprintf(responses, 4, true), fmt.Sprintf(responses, 200, true), fmt.Sprintf(responses, 8, false),
	} {
		answer, _ := postWithKey(t, link, bob, body)
		wantAnswer("bob", answer)
	}

	river, _ := openaiclient.ReadAnswer(answers[len(answers)-1].Response)
	const read = 10
	unfinished := hangUp(t, link, issueKey(t, "frank", "pro", time.Hour), read)

	c.WantClean()
	if standing := c.Run("standing", "--json").Stdout; !strings.Contains(standing, `"cut_short":{"operator":0,"client":1`) {
		t.Errorf("the client did not hang up before the end: %s", standing)
	}
	c.WantSealed(answers...)
	if standing := c.Run("standing", "--json").Stdout; !strings.Contains(standing, `"refused":{"operator":0,`) {
		t.Errorf("a refusal counts against the operator: %s", standing)
	}
	requests := readFile(t, filepath.Join(inside, "requests.log"))
	for _, answer := range answers {
		id := idOf(answer.Response)
		if !strings.Contains(requests, fmt.Sprintf(" 200 %s %s\n", id, traceparent)) {
			t.Errorf("the API gateway's log lacks the answer %s with its trace", id)
		}
	}
	var got []string
	sent := 0 // to the client that hung up
	for line := range strings.Lines(readFile(t, filepath.Join(outside, "bill.log"))) {
		date := strings.Fields(line)[1]
		rest := strings.Replace(line, date+" ", "", 1)
		if at, err := time.Parse(time.RFC3339, date); err != nil || time.Since(at).Abs() > time.Hour {
			t.Errorf("the line %q has no true time", line)
		}
		fmt.Sscanf(rest, fmt.Sprint("frank ", unfinished, " ", river.Usage.Prompt)+" %d", &sent)
		got = append(got, rest)
	}
	bill = append(bill, fmt.Sprintln("frank", unfinished, river.Usage.Prompt, max(sent, read), 0, name, 0))
	slices.Sort(got)
	if !slices.Equal(got, slices.Sorted(slices.Values(bill))) {
		t.Errorf("the bill is %q, want %q", got, bill)
	}
}
