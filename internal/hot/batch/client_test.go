package batch

import (
	"context"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"cleave/internal/hot/queue"
)

// frozen is a coordinator that answers nothing, and keeps what it is sent.
type frozen struct{ messages [][]byte }

func (f *frozen) Call(_ context.Context, _ string, request []byte) ([]byte, error) {
	f.messages = append(f.messages, request)
	return nil, errCutOff
}

func (f *frozen) Tell(_ string, request []byte) { f.messages = append(f.messages, request) }

func (*frozen) HasLost(int) bool { return false }

func TestARequestThatItsEndOvertakesIsGrantedToNobody(t *testing.T) {
	var coordinator frozen
	client := &Client{}
	_, err := client.Ask(t.Context(), &Txn{id: 1, at: &coordinator}, nil, &Request{Request: queue.Request{Want: queue.Commit, Rows: []string{"row"}}}, nil)
	require.ErrorIs(t, err, errCutOff)
	require.Len(t, coordinator.messages, 2)

	s := &Service{queue: queue.New(), calls: map[queue.ID]*call{}, callers: map[context.Context]map[queue.ID]bool{}}
	s.abandoned, _ = lru.New[queue.ID, struct{}](maxKnown)
	decode := func(message []byte) *call {
		c := &call{caller: context.Background(), done: make(chan struct{})}
		require.NoError(t, decoding.Unmarshal(message, &c.Request))
		return c
	}
	request, end := decode(coordinator.messages[0]), decode(coordinator.messages[1])
	s.end(time.Now(), end)
	s.ask(time.Now(), request)
	require.Equal(t, queue.Withdrawn, request.reply.Verdict)
	s.queue.Waiting(func(row string) { t.Errorf("%s is still wanted", row) })
}

// granting is a coordinator that grants every request.
type granting struct{ frozen }

func (*granting) Call(context.Context, string, []byte) ([]byte, error) {
	return encode(&Reply{Queue: "Q", Verdict: queue.Granted}), nil
}

// A holder would otherwise take its own queue's notes for news, and its own lock for a stranger's.
func TestAnAnswerNamesTheQueueAndTakesWhatWasReported(t *testing.T) {
	txn := Txn{id: 1, at: &granting{}, notes: []Note{{Number: 1}}, traces: []Traced{{Row: "row"}}}
	_, err := (&Client{}).Ask(t.Context(), &txn, nil, &Request{Request: queue.Request{Want: queue.Ticket}}, nil)
	require.NoError(t, err)
	require.Equal(t, Txn{id: 1, at: txn.at, queue: "Q"}, txn)
}
