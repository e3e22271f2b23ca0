// Package serve is what every role does besides its job: it logs, registers itself, and serves metrics and health.
package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/control"
)

// LogLevelEnv is the variable that sets the lowest level logged: debug, info, warn or error.
const LogLevelEnv = "CLEAVE_LOG"

// Version is set by the build.
var Version = "dev"

// Process is this process's presence in the cluster.
type Process struct {
	// Control is open until Close.
	Control *control.Client

	mux     *http.ServeMux
	server  *http.Server
	guard   guard
	ready   atomic.Pointer[func(context.Context) error]
	secrets atomic.Pointer[func() string]
	stop    context.CancelFunc
	running sync.WaitGroup
	ballast []byte
}

var processInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "cleave_process_info", Help: "1, with the process's role."}, []string{"role"})

// Start sets up the default logger, serves the member's HTTP address if it has one, and registers the process in the
// background. It neither waits for the control members nor fails without them. The process is not ready until Ready.
func Start(c *config.Cluster, role, name string) (*Process, error) {
	member, err := c.Member(role, name)
	if err != nil {
		return nil, err
	}
	if err := setUpLog(member); err != nil {
		return nil, err
	}
	passwords := func(of func(secret.Secret) string) func() []string {
		return func() (all []string) {
			for _, s := range c.Secrets().Accepted() {
				all = append(all, of(s))
			}
			return all
		}
	}
	p := &Process{mux: http.NewServeMux(), guard: newGuard(member.HTTP, passwords(secret.Secret.HTTPPassword))}
	if role == config.RoleRouter || role == config.RoleCoordinator {
		// They keep little, so they would collect garbage many times a second. This counts as heap, and is never touched.
		p.ballast = make([]byte, 32<<20)
	}
	p.server = &http.Server{Handler: p.mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	if p.Control, err = control.Open(c); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	host, _ := os.Hostname()
	self := control.Process{Role: role, Name: name, PID: os.Getpid(), Host: host, Version: Version, Started: time.Now()}
	processInfo.WithLabelValues(role).Set(1)
	p.route(self, p.guard.lenient(passwords(secret.Secret.MetricsPassword)))
	if member.HTTP != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Listen(member.HTTP))
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("serve HTTP for %s (is it running already?): %w", name, err)
		}
		p.running.Go(func() { <-ctx.Done(); _ = listener.Close() })
		p.serveHTTP(listener, c, member)
	}
	p.Reports(func() string { return c.Secrets().Fingerprint() })
	p.running.Go(func() {
		p.Control.Register(ctx, func() control.Process {
			now := self
			now.Stores, now.Secrets = c.Latest().StoreNames(), (*p.secrets.Load())()
			return now
		})
	})
	slog.Info("starting", "version", Version, "pid", self.PID)
	return p, nil
}

// Ready sets what /readyz asks. Check must be quick; nil means always ready.
func (p *Process) Ready(check func(context.Context) error) { p.ready.Store(&check) }

// Reports sets where the registration gets the fingerprint of the secrets in force.
func (p *Process) Reports(secrets func() string) { p.secrets.Store(&secrets) }

// Handle adds a private page, which takes TLS and the cluster's HTTP password unless its own user asks over loopback.
func (p *Process) Handle(pattern string, h http.Handler) { p.mux.Handle(pattern, p.guard.wrap(h)) }

// Close withdraws the registration and stops serving.
func (p *Process) Close() {
	p.stop()
	_ = p.server.Close()
	p.running.Wait()
	p.Control.Close()
}

func (p *Process) route(self control.Process, watchers guard) {
	p.mux.Handle("GET /metrics", watchers.wrap(promhttp.Handler()))
	p.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if watchers.admits(r) {
			WriteJSON(w, self)
		}
	})
	p.mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := p.checkReady(r.Context()); err != nil {
			reason := "not ready"
			if watchers.admits(r) {
				reason = err.Error()
			}
			http.Error(w, reason, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	p.Handle("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	p.Handle("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	p.Handle("GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}

func (p *Process) checkReady(ctx context.Context) error {
	check := p.ready.Load()
	switch {
	case check == nil:
		return errors.New("starting")
	case *check == nil:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return (*check)(ctx)
}

func setUpLog(m config.Member) error {
	var level slog.Level
	if text := os.Getenv(LogLevelEnv); text != "" {
		if err := level.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("set %s to debug, info, warn or error: %w", LogLevelEnv, err)
		}
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("process", m.Name))
	return nil
}
