// Package order carries a command from a team, which has no cluster secret, to a router.
//
// It travels on a PostgreSQL connection, and so has the router's SCRAM and TLS. A start-up parameter marks the
// connection, the one query is the command's words in JSON, and notices bring back what the command prints.
package order

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgconn"
)

// Parameter marks a connection for an order. Its value is the Format.
const (
	Parameter = "cleave.order"
	Format    = "1"
)

// The SQLSTATEs of the router's answers: two kinds of notice, and the error.
const (
	OutputCode   = "CL100"
	ProgressCode = "CL101"
	FailureCode  = "CL102"
)

// Order is a command, and who has logged in to give it.
type Order struct {
	Words    []string
	Role     string
	Host     string
	Output   io.Writer
	Progress func(line string)
}

// Handler decides whether the role may give the order, and carries it out.
type Handler func(context.Context, Order) error

// Give logs in to a router, whose URL names the role, and waits for the command to end.
func Give(ctx context.Context, url string, o Order) error {
	login, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	login.RuntimeParams[Parameter] = Format
	login.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.Code == OutputCode {
			_, _ = io.WriteString(o.Output, n.Message)
		} else {
			o.Progress(n.Message)
		}
	}
	conn, err := pgconn.ConnectConfig(ctx, login)
	if err != nil {
		return fmt.Errorf("%w\ngive your own password in PGPASSWORD or ~/.pgpass, and check the router's address", err)
	}
	defer conn.Close(ctx)
	if conn.ParameterStatus(Parameter) != Format {
		return errors.New("that address is not a cleave router's; `cleave status` lists them")
	}
	words, _ := json.Marshal(o.Words)
	err = conn.Exec(ctx, string(words)).Close()
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == FailureCode {
		return errors.New(failure.Message)
	} else if err != nil {
		return fmt.Errorf("stopped waiting (%w). The order may stand: repeat the command to see it through", err)
	}
	return nil
}
