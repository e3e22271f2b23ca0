package dashboard_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
)

func TestOutsideLoopbackThePageTakesHTTPSAndItsPassword(t *testing.T) {
	var addr string
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Edit: func(c *config.Cluster) {
		_, port, _ := net.SplitHostPort(c.Control[0].HTTP)
		addr, c.Control[0].HTTP = c.Control[0].HTTP, net.JoinHostPort("0.0.0.0", port)
	}})
	var printed struct {
		Password string `json:"password"`
		Metrics  string `json:"metrics_password"`
	}
	c.RunJSON(&printed, "dashboard")
	client := http.Client{
		Transport:     &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, //nolint:gosec // it is self-signed
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	for _, try := range []struct {
		scheme, path, password string
		code                   int
		shows                  string
	}{
		{"http", "/api/state", printed.Password, http.StatusTemporaryRedirect, "https://" + addr},
		{"https", "/", "", http.StatusUnauthorized, "`cleave dashboard`"},
		{"https", "/api/state", "wrong", http.StatusUnauthorized, ""},
		{"https", "/api/state", printed.Metrics, http.StatusUnauthorized, ""},
		{"https", "/metrics", printed.Metrics, http.StatusOK, "cleave_process_info"},
		{"https", "/", printed.Password, http.StatusOK, "<title>cleave"},
		{"https", "/api/state", printed.Password, http.StatusOK, "router-1"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, try.scheme+"://"+addr+try.path, nil)
		require.NoError(t, err)
		request.SetBasicAuth("anyone", try.password)
		answer, err := client.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, try.code, answer.StatusCode, "%+v", try)
		require.Contains(t, string(body), try.shows)
	}
}
