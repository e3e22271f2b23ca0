package control_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/control"
	"cleave/internal/control/controltest"
)

func start(t *testing.T) (*config.Cluster, *control.Client) {
	t.Helper()
	t.Parallel()
	c := &config.Cluster{Secret: secret.New()}
	return c, controltest.Start(t, c)
}

func TestSwapRefusesAStaleRevision(t *testing.T) {
	_, client := start(t)
	table := control.NewTable[string](client, "words", 1)
	first, err := table.Swap(t.Context(), "k", 0, "one")
	require.NoError(t, err)
	_, err = table.Swap(t.Context(), "k", 0, "rival")
	require.ErrorIs(t, err, control.ErrConflict)
	second, err := table.Swap(t.Context(), "k", first, "two")
	require.NoError(t, err)
	r, err := table.Get(t.Context(), "k")
	require.NoError(t, err)
	require.Equal(t, control.Record[string]{Key: "k", Value: "two", Revision: second}, r)

	_, err = control.NewTable[string](client, "words", 2).Get(t.Context(), "k")
	require.ErrorContains(t, err, "has format 1")
	require.NoError(t, table.Delete(t.Context(), "k"))
	_, err = table.Get(t.Context(), "k")
	require.ErrorIs(t, err, control.ErrNotFound)
}

func TestARecordThatIsTooLargeIsNoOutage(t *testing.T) {
	_, client := start(t)
	for _, size := range []int{1600 << 10, 3 << 20} { // over etcd's limit, and over the transport's
		err := control.NewTable[string](client, "words", 1).Put(t.Context(), "k", strings.Repeat("a", size))
		require.Error(t, err)
		require.NotErrorIs(t, err, control.ErrUnavailable)
	}
}

func TestAnAuditEntryOfAnySizeIsKept(t *testing.T) {
	_, client := start(t)
	long := "first " + strings.Repeat("é\x01", 1<<20) + " last"
	require.NoError(t, client.Audit(t.Context(), control.AuditEntry{ID: "a", Action: long, Outcome: long}))
	entries, err := client.AuditLog(t.Context(), 0)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^first .* last$`, entries[0].Outcome)
	require.Equal(t, entries[0].Outcome, control.Abridge(entries[0].Outcome))
}

func TestWritesGoOnAfterTheQuotaHasBeenMet(t *testing.T) {
	c, client := start(t)
	etcd, err := control.Dial(c, c.Control[0].Addr)
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(t.Context(),
		&etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 1}, grpc.WaitForReady(true))
	require.NoError(t, err)
	_, err = control.NewTable[string](client, "words", 1).Swap(t.Context(), "k", 0, "one")
	require.NoError(t, err)
}

func TestConcurrentUpdatesAllCountAndAreWatched(t *testing.T) {
	_, client := start(t)
	table := control.NewTable[int](client, "counters", 1)
	tables := table.Watch(t.Context())
	require.Empty(t, <-tables)
	var writers sync.WaitGroup
	for range 10 {
		writers.Go(func() {
			_, err := table.Update(t.Context(), "n", func(n *int, _ bool) error { *n++; return nil })
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	r, err := table.Get(t.Context(), "n")
	require.NoError(t, err)
	require.Equal(t, 10, r.Value)
	for records := range tables {
		if records[0] == r {
			return
		}
	}
}

func TestLockHasOneHolder(t *testing.T) {
	_, client := start(t)
	held, release, err := client.Lock(t.Context(), "orders", 0)
	require.NoError(t, err)
	_, _, err = client.TryLock(t.Context(), "orders")
	require.ErrorIs(t, err, control.ErrLocked)

	longerThanALease, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, _, err = client.Lock(longerThanALease, "orders", 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, held.Err())

	release()
	require.Error(t, held.Err())
	_, release, err = client.Lock(t.Context(), "orders", 0)
	require.NoError(t, err)
	release()
}

func TestAPatientRivalLeavesALapsedLockToItsHolder(t *testing.T) {
	_, client := start(t)
	_, release, err := client.Lock(t.Context(), "orders", 0)
	require.NoError(t, err)
	taken := make(chan error, 1)
	go func() {
		_, _, err := client.Lock(t.Context(), "orders", 5*time.Second)
		taken <- err
	}()
	for range 6 { // together longer than the rival's patience
		release()
		time.Sleep(500 * time.Millisecond)
		_, release, err = client.TryLock(t.Context(), "orders")
		require.NoError(t, err)
		time.Sleep(500 * time.Millisecond)
	}
	release()
	require.NoError(t, <-taken)
}

func TestAuditLogKeepsItsOrder(t *testing.T) {
	_, client := start(t)
	for _, action := range []string{"move", "flip", "reverse", "flip"} {
		require.NoError(t, client.Audit(t.Context(), control.AuditEntry{ID: action, Action: action}))
	}
	log, err := client.AuditLog(t.Context(), 2)
	require.NoError(t, err)
	require.Len(t, log, 2)
	require.Equal(t, []string{"flip", "reverse"}, []string{log[0].Action, log[1].Action})
}

func TestAnotherSecretIsRefused(t *testing.T) {
	c, _ := start(t)
	stranger, err := control.Open(&config.Cluster{Secret: secret.New(), Control: c.Control})
	require.NoError(t, err)
	defer stranger.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorIs(t, stranger.Ping(ctx), control.ErrUnavailable)
}

func TestAnUnreadableRecordHidesNoOther(t *testing.T) {
	_, client := start(t)
	table := control.NewTable[int](client, "jobs", 1)
	require.NoError(t, control.NewTable[int](client, "jobs", 2).Put(t.Context(), "a", 1))
	require.NoError(t, control.NewTable[string](client, "jobs", 1).Put(t.Context(), "b", "no number"))
	tables := table.Watch(t.Context())
	require.Empty(t, <-tables)
	require.NoError(t, table.Put(t.Context(), "c", 3))
	watched := <-tables
	require.Len(t, watched, 1)
	require.Equal(t, 3, watched[0].Value)

	listed, err := table.List(t.Context())
	require.Equal(t, watched, listed)
	require.ErrorContains(t, err, "jobs/a has format 2")
	require.ErrorContains(t, err, "jobs/b: json")
}

// A member that has just joined accepts connections before it answers them. There are so many here that asking in turn would take too long.
func TestPingDoesNotWaitForASilentMember(t *testing.T) {
	c, _ := start(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	c.Control = append(slices.Repeat([]config.Control{{Addr: silent.Addr().String()}}, 30), c.Control...)
	client, err := control.Open(c)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Ping(t.Context()))
}
