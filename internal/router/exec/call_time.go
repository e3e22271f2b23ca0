package exec

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// timeByBind parses a statement beforehand, so that its Bind is the first message of its transaction. See cleave.time_of_call.
func (x *Executor) timeByBind(p *txn.Participant, r *state.Request) error {
	r.Query.Once = false
	p.Conn().QueueSilent(&wire.Query{SQL: `SET cleave.statement = 'call'`})
	p.Conn().QueueDescribe(&r.Query)
	err := x.Tx.Send(p, onlyNotices{&x.relay})
	return err
}

func endTimeByBind(p *txn.Participant) {
	if _, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `RESET cleave.statement`}); err != nil {
		p.Conn().Close()
	}
}

type onlyNotices struct{ to wire.Sink }

func (onlyNotices) Message(byte, []byte) error { return nil }
func (o onlyNotices) Notice(n *pgconn.Notice)  { o.to.Notice(n) }
