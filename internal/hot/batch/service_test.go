package batch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/rpc"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/store"
)

// idleService has no stores and no goroutine, so a test runs its events itself.
func idleService() *Service {
	return &Service{name: "Q", queue: queue.New(), runs: map[*queue.Batch]*run{}, heeded: map[Noted]int64{}}
}

func TestABatchWaitsForTheFirstCatalog(t *testing.T) {
	t.Parallel()
	m := &member{call: &call{}}
	r := &run{Service: idleService(), members: []*member{m}}
	require.ErrorIs(t, r.plan(), errUnsettled)
	require.Equal(t, pending, m.fate)
}

func TestAMemberThatHasWaitedLongOutlastsOneLateBatch(t *testing.T) {
	t.Parallel()
	m := &member{call: &call{arrived: time.Now().Add(-store.HoldLimit)}}
	r := &run{Service: idleService(), members: []*member{m}}
	r.diagnose(context.DeadlineExceeded)
	require.Equal(t, pending, m.fate)
	m.stalled = m.arrived
	r.diagnose(context.DeadlineExceeded)
	require.Equal(t, refused, m.fate)
}

func TestATurnGoesOnlyToABatchThatHasNotEnded(t *testing.T) {
	t.Parallel()
	s, live, ended := idleService(), &queue.Batch{}, &queue.Batch{}
	s.runs[live] = &run{turns: make(chan queue.Turn, 1)}
	s.perform(queue.Turn{Batch: ended, Go: true})
	require.Empty(t, s.runs[live].turns)
	s.perform(queue.Turn{Batch: live, Go: true})
	require.Same(t, live, (<-s.runs[live].turns).Batch)
}

// The old store fails every look at a row that has moved. If that passed for a lock, its commits would wait for good.
func TestAnInspectorGivesUpOnATableThatHasMoved(t *testing.T) {
	t.Parallel()
	owner, insp := &store.Store{}, &inspector{Service: idleService()}
	insp.Picture = func() Picture { return Picture{Owner: func(int) (*store.Store, bool) { return owner, true }} }
	insp.learn(&shape.Spec{Target: shape.Target{Store: "west"}}, nil)
	for name, want := range map[string]bool{"west": true, "east": false} {
		owner.Name = name
		require.Equal(t, want, insp.mayPass(errUnsettled), name)
	}
}

func stockRow(id byte) string { return shape.RowName("west", "stock", [][]byte{{0xff, id}}) }

// verdict asks the queue, and finds every row free that it wants looked at.
func (s *Service) verdict(t *testing.T, id queue.ID, r queue.Request) queue.Verdict {
	t.Helper()
	now := time.Now()
	s.queue.Ask(now, id, r)
	for range 3 {
		actions, _ := s.queue.Advance(now)
		for _, action := range actions {
			if answer, ok := action.(queue.Answer); ok {
				return answer.Verdict
			}
			for _, row := range action.(queue.Inspection).Rows {
				s.queue.Seen(now, row, queue.Sighting{Version: 7})
			}
		}
	}
	require.FailNow(t, "the queue does not answer")
	return 0
}

func TestWhichLocksPassATicket(t *testing.T) {
	t.Parallel()
	const holder = 2
	stock := Noted{Store: "west", Table: "stock", Run: 1}
	report := func(id queue.ID, locked Locked) func(*Service) {
		return func(s *Service) {
			c := &call{Request: Request{Txn: id, Locked: &locked}, done: make(chan struct{})}
			s.takeReport(time.Now(), c)
			<-c.done
		}
	}
	note := func(n Note) func(*Service) { return func(s *Service) { s.heed(time.Now(), n) } }
	for name, c := range map[string]struct {
		event func(*Service)
		want  queue.Verdict
	}{
		"of its row":               {report(0, Locked{Table: "stock", Rows: []string{stockRow(1)}}), queue.Passed},
		"of rows with no names":    {report(0, Locked{Table: "stock"}), queue.Passed},
		"of another row":           {report(0, Locked{Table: "stock", Rows: []string{stockRow(3)}}), queue.Granted},
		"of another table":         {report(0, Locked{Table: "bins"}), queue.Granted},
		"of a holder's own row":    {report(holder, Locked{Table: "stock", Rows: []string{stockRow(2)}}), queue.Granted},
		"of more than it holds":    {report(holder, Locked{Table: "stock", Rows: []string{stockRow(2), stockRow(1)}}), queue.Passed},
		"in a new note":            {note(Note{Of: stock, Number: 6}), queue.Passed},
		"in a note heeded before":  {note(Note{Of: stock, Number: 5}), queue.Granted},
		"in a note of a later run": {note(Note{Of: Noted{Store: "west", Table: "stock", Run: 2}, Number: 5}), queue.Passed},
	} {
		s := idleService()
		s.heed(time.Now(), Note{Of: stock, Number: 5})
		ticket := queue.Request{Want: queue.Ticket, Rows: []string{stockRow(1)}}
		require.Equal(t, queue.Granted, s.verdict(t, 1, ticket))
		require.Equal(t, queue.Granted, s.verdict(t, holder, queue.Request{Want: queue.Hold, Rows: []string{stockRow(2)}}))
		c.event(s)
		ticket.Ticketed = true
		require.Equal(t, c.want, s.verdict(t, 1, ticket), name)
	}
}

// fixedEndpoint gives each call the same outcome.
type fixedEndpoint struct {
	*Keeper
	reply Reply
	err   error
}

func (e fixedEndpoint) Call(context.Context, string, []byte) ([]byte, error) {
	return encode(&e.reply), e.err
}

func TestANoteNamesOnlyAQueueThatHasAnswered(t *testing.T) {
	t.Parallel()
	note := func(err error) string {
		return string(new(Client).Report(t.Context(), &Txn{at: fixedEndpoint{reply: Reply{Queue: "Q"}, err: err}}, 0, Locked{Table: "stock"}))
	}
	require.Equal(t, "\x00stock\x00Q", note(nil))
	require.Equal(t, "\x00stock\x00", note(rpc.ErrLost))
}

func TestARequestKeepsNamesThatAreNotTextAndNullsThatAreNotEmpty(t *testing.T) {
	t.Parallel()
	sent := Request{
		Request: queue.Request{Want: queue.Commit, Rows: []string{stockRow(1)}}, Locked: &Locked{Table: "stock"},
		Deferred: &Deferred{Inserts: []Insert{{Values: [][]byte{nil, {}, {0}}}}},
	}
	var got Request
	require.NoError(t, decoding.Unmarshal(encode(&sent), &got))
	require.Equal(t, sent.Rows, got.Rows)
	require.Nil(t, got.Locked.Rows)
	values := got.Deferred.Inserts[0].Values
	require.Equal(t, [3]bool{true, false, false}, [3]bool{values[0] == nil, values[1] == nil, values[2] == nil})
}
