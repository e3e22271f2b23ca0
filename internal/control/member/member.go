// Package member runs one member of the cluster's embedded etcd.
//
// Raft trusts a restarted member to remember all that it acknowledged, which an empty or restored disk breaks, and no
// member can tell that its disk is old. So a member never resumes its identity. It starts in the lobby, where it only
// reports how far its log goes, and leaves in one of two ways:
//
//   - If a majority works without it, it has its old identity removed, joins as a learner, and gets a vote once it has
//     caught up.
//   - If every member is in the lobby, the one whose log goes furthest holds all that was ever acknowledged, unless a
//     majority lost their disks. It founds the cluster anew from that log, and the others join it.
//
// Clients are refused while there are too few voters for a write to reach a majority of the configured members.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/base/sleep"
	"cleave/internal/control"
)

const (
	pollEvery    = 100 * time.Millisecond
	probeTimeout = time.Second
	mostSetbacks = 3               // each doubles the time that a join is allowed
	patience     = 2 * time.Second // with a cluster that has no majority; longer than an election
	catchUpLimit = 15 * time.Second
)

// Member is one control member. The zero value is ready to Run.
type Member struct {
	cluster *config.Cluster
	self    config.Control
	others  []config.Control
	clients []*clientv3.Client // of the others
	tls     transport.TLSInfo
	disk    disk
	voting  atomic.Bool
	ring    atomic.Pointer[secret.Ring] // that etcd was started with

	setbacks int  // joins, and searches for a majority, that have run out of time since the last vote
	unused   bool // any identity that the cluster has for this member was made for it, and has never run
}

// allowing stretches a limit after each setback, so that a join gets through on machines that are too slow for it.
func (m *Member) allowing(limit time.Duration) time.Duration {
	return limit << min(m.setbacks, mostSetbacks)
}

// Voting says whether the member has caught up and has a leader.
func (m *Member) Voting() bool { return m.voting.Load() }

// Run serves as the named member until ctx ends.
func (m *Member) Run(ctx context.Context, c *config.Cluster, name string) error {
	if _, err := c.Member(config.RoleControl, name); err != nil {
		return err
	}
	m.cluster = c
	for _, peer := range c.Control {
		if peer.Name == name {
			m.self = peer
			continue
		}
		client, err := control.Dial(c, peer.Addr)
		if err != nil {
			return err
		}
		defer client.Close()
		m.others, m.clients = append(m.others, peer), append(m.clients, client)
	}
	m.disk = disk{filepath.Join(m.self.Dir, "etcd")}
	for ctx.Err() == nil {
		if err := m.serveOnce(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// serveOnce passes through the lobby and then serves. It returns nil when the member should go back to the lobby.
func (m *Member) serveOnce(ctx context.Context) error {
	live, err := m.waitInLobby(ctx)
	if err := errors.Join(err, m.writeTLS()); err != nil {
		return err
	}
	cfg := m.etcdConfig()
	if live == nil {
		slog.Info("founding the control cluster from this member's log")
		cfg.ForceNewCluster, err = m.disk.commitAll()
		if err != nil {
			return fmt.Errorf("found the control cluster from %s: %w", m.disk.dir, err)
		}
		return m.serve(ctx, cfg, false)
	}
	slog.Info("joining the control cluster as a learner")
	if err = m.enrol(ctx, live, cfg); err == nil {
		err = m.serve(ctx, cfg, true)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		m.setbacks++
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("could not join the control cluster; trying again", "error", err)
		sleep.For(ctx, pollEvery)
	}
	return nil
}

// enrol readies etcd to start as a learner.
func (m *Member) enrol(ctx context.Context, live *clientv3.Client, cfg *embed.Config) error {
	ctx, cancel := context.WithTimeout(ctx, m.allowing(probeTimeout)) // Raft silently drops a change while another is under way
	defer cancel()
	members, err := m.becomeLearner(ctx, live)
	if err != nil {
		return err
	}
	for _, other := range members {
		if !m.is(other) {
			cfg.InitialCluster += fmt.Sprintf(",%x=%s", other.ID, other.PeerURLs[0])
		}
	}
	cfg.ClusterState = embed.ClusterStateFlagExisting
	// The others committed those changes among themselves, so they hold all that this disk does.
	return m.disk.erase()
}

func (m *Member) is(listed *etcdserverpb.Member) bool {
	return listed.Name == m.self.Name || slices.Contains(listed.PeerURLs, peerURL(m.self))
}

// becomeLearner replaces this member's old identity, and returns the cluster's members. It keeps an identity that an
// earlier try made: etcd will not start if the list changes under it, so two joiners could undo each other for ever.
func (m *Member) becomeLearner(ctx context.Context, live *clientv3.Client) ([]*etcdserverpb.Member, error) {
	list, err := live.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	for _, old := range list.Members {
		if !m.is(old) {
			continue
		}
		if m.unused && old.IsLearner && old.Name == "" {
			return list.Members, nil
		}
		if _, err := live.MemberRemove(ctx, old.ID); err != nil {
			return nil, err
		}
	}
	m.unused = true
	added, err := live.MemberAddAsLearner(ctx, []string{peerURL(m.self)})
	if err != nil {
		return nil, err
	}
	return added.Members, nil
}

// serve runs etcd until ctx ends or the cluster needs founding anew.
func (m *Member) serve(ctx context.Context, cfg *embed.Config, learner bool) error {
	var running atomic.Pointer[embed.Etcd]
	cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(m.refuseWhileFew(&running))}
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	running.Store(etcd)
	m.unused = false
	defer func() {
		m.voting.Store(false)
		etcd.Server.HardStop() // a gentle stop waits for members that may be down
		etcd.Close()
	}()
	return m.supervise(ctx, etcd, learner)
}

// supervise gets a learner its vote, and returns once the member is better off in the lobby.
func (m *Member) supervise(ctx context.Context, etcd *embed.Etcd, learner bool) error {
	var refusal error
	for worked := time.Now(); sleep.For(ctx, pollEvery); {
		select {
		case err := <-etcd.Err():
			return err
		case <-etcd.Server.StopNotify():
			return errors.New("etcd stopped")
		default:
		}
		if learner {
			if refusal = m.promote(ctx, uint64(etcd.Server.MemberID())); refusal == nil {
				slog.Info("caught up, and voting")
				learner = false
			}
		}
		m.voting.Store(!learner && etcd.Server.Leader() != 0)
		switch idle := time.Since(worked); {
		case m.Voting() && m.hasTurnForSecrets(ctx):
			slog.Info("joining the control cluster afresh, with the new secrets")
			return nil
		case m.Voting():
			worked, m.setbacks = time.Now(), 0
		case idle < patience:
		case m.findLive(ctx) != nil:
			if idle > m.allowing(catchUpLimit) {
				m.setbacks++
				slog.Warn("the others work, and this member does not catch up; joining them afresh", "error", refusal)
				return nil
			}
		case mustRegroup(m.survey(ctx)):
			slog.Warn("no majority can form without the members in the lobby; joining them there")
			return nil
		}
	}
	return nil
}

// promote asks for this member's vote, which the leader refuses until it has caught up.
func (m *Member) promote(ctx context.Context, id uint64) error {
	live := m.findLive(ctx)
	if live == nil {
		return errors.New("no other member has a majority")
	}
	ctx, cancel := context.WithTimeout(ctx, m.allowing(probeTimeout))
	defer cancel()
	if _, err := live.MemberPromote(ctx, id); !errors.Is(err, rpctypes.ErrMemberNotLearner) {
		return err
	}
	return nil
}

func (m *Member) refuseWhileFew(running *atomic.Pointer[embed.Etcd]) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		voters := 0
		if etcd := running.Load(); etcd != nil {
			for _, peer := range etcd.Server.Cluster().Members() {
				if !peer.IsLearner {
					voters++
				}
			}
		}
		if !enoughVoters(voters, len(m.cluster.Control)) && !strings.HasPrefix(info.FullMethod, "/etcdserverpb.Cluster/") {
			return nil, rpctypes.ErrGRPCUnhealthy
		}
		return handler(ctx, req)
	}
}
