package serve_test

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/control/controltest"
	"cleave/internal/serve"
	"cleave/internal/testkit/pgtest"
)

func oneMover(t *testing.T) *config.Cluster {
	t.Helper()
	return &config.Cluster{Secret: secret.New(), Movers: []config.Process{{Name: "m", HTTP: pgtest.FreeAddr(t)}}}
}

func TestAProcessServesWithoutTheControlMembers(t *testing.T) {
	c := oneMover(t)
	m := c.Members()[0]
	c.Control = []config.Control{{Name: "down", Addr: pgtest.FreeAddr(t)}}
	p, err := serve.Start(c, m.Role, m.Name)
	require.NoError(t, err)
	defer p.Close()

	self, err := serve.Identify(t.Context(), c, m)
	require.NoError(t, err)
	require.Equal(t, os.Getpid(), self.PID)
	require.EqualError(t, serve.CheckReady(t.Context(), c, m), "starting")
	p.Ready(func(context.Context) error { return errors.New("draining") })
	require.EqualError(t, serve.CheckReady(t.Context(), c, m), "draining")
	p.Ready(nil)
	require.NoError(t, serve.CheckReady(t.Context(), c, m))

	_, err = serve.Start(c, m.Role, m.Name)
	require.ErrorContains(t, err, "running already")
}

func TestAProcessIsRegisteredUntilItCloses(t *testing.T) {
	c := oneMover(t)
	client := controltest.Start(t, c)
	registered := func(n int) func() bool {
		return func() bool {
			all, err := client.Processes(t.Context())
			return err == nil && len(all) == n
		}
	}
	p, err := serve.Start(c, config.RoleMover, "m")
	require.NoError(t, err)
	require.Eventually(t, registered(1), time.Minute, 10*time.Millisecond)
	p.Close()
	require.Eventually(t, registered(0), time.Minute, 10*time.Millisecond)
}

func TestOnlyTheMetricsAreOpenToOtherUsersOfTheMachine(t *testing.T) {
	if os.Geteuid() != 0 {
		pgtest.Lacks(t, "only root can act as another user")
	}
	c := oneMover(t)
	c.Control = []config.Control{{Name: "down", Addr: pgtest.FreeAddr(t)}}
	p, err := serve.Start(c, config.RoleMover, "m")
	require.NoError(t, err)
	defer p.Close()
	const nobody, get = 65534, `exec 3<>/dev/tcp/${1/://}; printf 'GET %s HTTP/1.0\r\nHost: localhost\r\nAuthorization: Basic %s\r\n\r\n' $2 $3 >&3; head -1 <&3`
	for _, tc := range []struct {
		uid                  uint32
		page, password, want string
	}{
		{0, "/debug/pprof/", "", "200"},
		{nobody, "/metrics", "", "200"},
		{nobody, "/debug/pprof/", "", "401"},
		{nobody, "/debug/pprof/", c.Secret.MetricsPassword(), "401"},
		{nobody, "/debug/pprof/", c.Secret.HTTPPassword(), "200"},
	} {
		cmd := exec.CommandContext(t.Context(), "bash", "-c", get, "-", c.Movers[0].HTTP, tc.page, base64.StdEncoding.EncodeToString([]byte(":"+tc.password)))
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: tc.uid}}
		status, err := cmd.Output()
		require.NoError(t, err)
		require.Contains(t, string(status), tc.want, "%+v", tc)
	}
}

func TestPrivatePagesTakeThePasswordOutsideLoopback(t *testing.T) {
	for _, tc := range []struct {
		name, listen, host, password string
		want                         int
	}{
		{"loopback", "127.0.0.1:7400", "localhost:7400", "right", http.StatusOK},
		{"loopback under another name", "127.0.0.1:7400", "shop.example", "", http.StatusUnauthorized},
		{"all interfaces", ":7400", "localhost:7400", "", http.StatusUnauthorized},
		{"wrong password", "a.example:7400", "a.example:7400", "wrong", http.StatusUnauthorized},
		{"right password", "a.example:7400", "a.example:7400", "right", http.StatusOK},
	} {
		request := httptest.NewRequest(http.MethodGet, "https://"+tc.host+"/", nil)
		request.SetBasicAuth("anyone", tc.password)
		answer := httptest.NewRecorder()
		serve.Guarded(tc.listen, "right", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(answer, request)
		require.Equal(t, tc.want, answer.Code, tc.name)
	}
}
