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

func (*frozen) Reaches(...int) bool { return true }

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
