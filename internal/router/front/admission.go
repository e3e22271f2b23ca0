package front

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/combine"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/settings"
	"cleave/internal/store"
)

// Only PostgreSQL can apply its pg_hba.conf and fire its login triggers, and it does so only for a new connection. So where
// the first store may have either, each login to a router makes one there. A managed store's pg_hba.conf admits every role.

// admissions are the first store's verdicts on logins.
type admissions struct {
	visits   combine.Queue[*visit]
	admitted sync.Map // the hostRules of the roles that it last let in, by their OIDs
	file     atomic.Pointer[hostFile]
}

// visit is one login's connection to the first store.
type visit struct {
	login auth.Login
	rules []hostRule
	err   error
}

// admit follows a client's proof of its password, and returns what login triggers have set.
func (s *session) admit(role account) (settings map[string]string, err error) {
	switch {
	case role.triggers:
		err = s.Tx.WithRetries(func() error { return s.visitFirst(s.Login, s.readLoginSettings(&settings)) })
	case s.Stores.First().External:
		err = s.passRules(role)
	}
	if err != nil && (sqlstate.Of(err) == "" || sqlstate.Of(err) == sqlstate.Retry) {
		err = sqlstate.Errorf(sqlstate.CannotConnectNow, "store %s must admit user %q, and cannot be reached: %v", s.Stores.First().Name, s.Login.User, err)
	}
	return settings, err
}

// passRules shares its connection with the user's logins that wait beside it. While the first store is away, its last
// verdict stands.
func (s *session) passRules(role account) error {
	first := s.Stores.First()
	last, known := s.admissions.admitted.Load(role.id)
	rules, _ := last.([]hostRule)
	err := s.Tx.WithRetries(func() error {
		if known && !first.Last().Valid() && !first.Resting() {
			return nil
		}
		if _, err := first.AwaitBriefly(s.Life); err != nil { // outside the queue, where others may not need to wait
			return err
		}
		mine := &visit{login: s.Login}
		s.admissions.visits.Do(mine, s.visitOnce)
		switch e, answered := errors.AsType[*pgconn.PgError](mine.err); {
		case mine.err == nil, answered && e.Code == sqlstate.TooManyConnections && slices.Contains(limitsAfterRules, e.Routine):
			rules = mine.rules
			s.admissions.admitted.Store(role.id, rules)
			return nil
		case answered && e.Code != sqlstate.TooManyConnections && !strings.HasPrefix(e.Code, "57"):
			s.admissions.admitted.Delete(role.id)
			return e
		case known:
			return nil
		}
		return &wire.LostError{Cause: mine.err.Error()}
	})
	if err != nil {
		return err
	}
	return s.judgeAddress(rules)
}

// limitsAfterRules are where PostgreSQL counts the connections of a client that it has authenticated. Pooled ones may fill them.
var limitsAfterRules = []string{"InitializeSessionUserId", "CheckMyDatabase", "InitPostgres"}

func (s *session) visitOnce(all []*visit) {
	verdicts := map[string]*visit{}
	for _, v := range all {
		if first := verdicts[v.login.User]; first != nil {
			v.rules, v.err = first.rules, first.err
			continue
		}
		verdicts[v.login.User] = v
		if v.rules, v.err = s.readHostRules(v.login.User); v.err == nil {
			v.err = s.visitFirst(v.login, func(context.Context, *wire.Conn) error { return nil })
		}
	}
}

func (r *server) visitFirst(login auth.Login, look func(context.Context, *wire.Conn) error) error {
	ctx, cancel := context.WithTimeout(r.router.Life, store.HoldLimit)
	defer cancel()
	g, err := r.router.Stores.First().Await(ctx)
	if err != nil {
		return err
	}
	conn, err := wire.Dial(ctx, &g.ConnConfig().Config, login)
	if err != nil && sqlstate.Of(err) == "" {
		return &wire.LostError{Cause: err.Error()}
	} else if err != nil {
		return err
	}
	defer conn.Close()
	return look(ctx, conn)
}

// readLoginSettings finds the custom ones among those that stored code names.
func (s *session) readLoginSettings(found *map[string]string) func(context.Context, *wire.Conn) error {
	return func(ctx context.Context, conn *wire.Conn) error {
		results, err := conn.Exec(ctx, wire.Text(`SELECT * FROM cleave.login_settings($1)`, strings.Join(s.Tx.View.Catalog.Settings, ",")))
		if err != nil {
			return err
		}
		*found = map[string]string{}
		for _, row := range results[0].Rows {
			if name := string(row[0]); !settings.IsPrivateSetting(name) {
				(*found)[name] = string(row[1])
			}
		}
		return nil
	}
}
