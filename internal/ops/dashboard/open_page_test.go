package dashboard_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
)

// openPage is a tab that stays open. It speaks the DevTools protocol over the browser's pipes.
type openPage struct {
	t        *testing.T
	to, from *os.File
	answers  *bufio.Reader
	session  string
	calls    int
}

func openBlankPage(t *testing.T) *openPage {
	t.Helper()
	in, to, err := os.Pipe()
	require.NoError(t, err)
	from, out, err := os.Pipe()
	require.NoError(t, err)
	cmd := browser(t.Context(), t, "--remote-debugging-pipe", "--ignore-certificate-errors")
	cmd.ExtraFiles = []*os.File{in, out}
	cmd.Cancel = func() error { // a kill would leave its other processes writing to the test's folder
		_, err := to.WriteString(`{"id": 0, "method": "Browser.close"}` + "\x00")
		return err
	}
	cmd.WaitDelay = clustertest.Timeout
	require.NoError(t, errors.Join(cmd.Start(), in.Close(), out.Close()))
	t.Cleanup(func() { _, _, _ = cmd.Wait(), to.Close(), from.Close() })
	p := &openPage{t: t, to: to, from: from, answers: bufio.NewReader(from)}
	target := p.call("Target.createTarget", map[string]any{"url": "about:blank"})
	p.session = p.call("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}).SessionID
	return p
}

type result struct {
	TargetID  string `json:"targetId"`
	SessionID string `json:"sessionId"`
	Result    struct {
		Value string `json:"value"`
	} `json:"result"`
}

// call returns nothing if the browser refuses, as it does while it replaces the document.
func (p *openPage) call(method string, params map[string]any) result {
	p.t.Helper()
	p.calls++
	request := map[string]any{"id": p.calls, "method": method, "params": params}
	if p.session != "" {
		request["sessionId"] = p.session
	}
	text, err := json.Marshal(request)
	require.NoError(p.t, err)
	_, err = p.to.Write(append(text, 0))
	require.NoError(p.t, err)
	require.NoError(p.t, p.from.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	for {
		var answer struct {
			ID     int    `json:"id"`
			Result result `json:"result"`
		}
		text, err := p.answers.ReadBytes(0)
		require.NoError(p.t, err)
		require.NoError(p.t, json.Unmarshal(text[:len(text)-1], &answer))
		if answer.ID == p.calls {
			return answer.Result
		}
	}
}

func (p *openPage) load(url string) { p.call("Page.navigate", map[string]any{"url": url}) }

// await returns the text that a visitor sees, once that matches.
func (p *openPage) await(pattern string) string {
	p.t.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(100 * time.Millisecond) {
		text := p.call("Runtime.evaluate", map[string]any{"expression": "document.body.innerText"}).Result.Value
		if regexp.MustCompile(pattern).MatchString(text) {
			return text
		}
		require.True(p.t, time.Now().Before(deadline), "the page lacks %s:\n%s", pattern, text)
	}
}

// useSecretFile takes the secret out of the cluster file, as a rotation needs.
func useSecretFile(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	require.NoError(t, c.Dev.Down())
	text, err := os.ReadFile(c.Dev.ConfigPath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.Dev.ConfigPath(), regexp.MustCompile(`(?m)^secret: .*`).ReplaceAll(text, []byte("secret_file: secret")), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(c.Dev.Dir, "secret"), []byte(c.Config.Secret), 0o600))
	c.Heal()
}

func TestAnOpenPageOverHTTPSFollowsAMoveAndARotation(t *testing.T) {
	page := openBlankPage(t)
	var addr string
	c := clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) {
		_, port, _ := net.SplitHostPort(c.Control[0].HTTP)
		addr, c.Control[0].HTTP = c.Control[0].HTTP, net.JoinHostPort("0.0.0.0", port)
	}})
	useSecretFile(t, c)
	logIn := func() {
		var printed struct {
			Password string `json:"password"`
		}
		c.RunJSON(&printed, "dashboard")
		page.load("https://anyone:" + printed.Password + "@" + addr + "/")
	}
	logIn()
	page.await("healthy")

	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100000); ANALYZE orders`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "checkout", "--tables", "orders")
	var moving sync.WaitGroup
	moving.Go(func() { _, _ = c.Try("move", "sales", "--to", "orders", "--rows-per-second", "500") })
	page.await(`\d+%, \d+ (s|min) left`)
	c.Run("abort", "sales")
	moving.Wait()

	c.Run("rotate-secret")
	require.Contains(t, page.await("(?s)out of date.*no longer takes its password"), "with the password that `cleave dashboard` now prints")
	logIn()
	page.await("(?s)healthy.*rotate-secret")

	c.Stop("router-1")
	page.await("no router answers, so no application can connect")
}
