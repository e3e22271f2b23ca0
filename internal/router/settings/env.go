package settings

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

var unsafeEncodings = []string{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030", "UHC", "JOHAB"}

// envNames are the settings that a router acts on.
var envNames = []string{
	"search_path", "role", "default_transaction_isolation", "log_parameter_max_length_on_error", "debug_print_plan",
	"statement_timeout", "idle_in_transaction_session_timeout", "idle_session_timeout", "lock_timeout", "timezone_abbreviations",
	"transform_null_equals", "array_nulls", "lc_monetary", "xmloption", // which steer the parser too
	"client_connection_check_interval",
}

// envNames adds transaction_timeout once the session has named it, or has it by default, since older servers lack it.
func (k *Keeper) envNames() []string {
	const name = state.TransactionTimeout
	if value, _ := k.Defaults.Value(name); value != "" && value != "0" || k.Settings.Has(name) || k.Tx.Timed {
		return append(slices.Clip(envNames), name)
	}
	return envNames
}

// envQueries take no snapshot, so SET TRANSACTION may still follow them.
func (k *Keeper) envQueries() (queries []wire.Query) {
	for _, name := range k.envNames() {
		queries = append(queries, wire.Query{SQL: "SHOW " + name})
	}
	return queries
}

// envQuery does their work in one statement.
func (k *Keeper) envQuery() wire.Query {
	return wire.Query{SQL: "SELECT pg_catalog.current_setting('" + strings.Join(k.envNames(), "'), pg_catalog.current_setting('") + "')"}
}

var optionsQuery = wire.Query{SQL: `SELECT nullif(pg_catalog.current_setting('cleave.standby', true), '')::bool`}

func readOptions(r wire.Result) state.Choices {
	return state.Choices{Standby: state.IsTrue(r.Rows[0][0])}
}

// readEnv reads the settings of a connection that is in no transaction, after other queries, whose results it returns.
func (k *Keeper) readEnv(conn *pool.Conn, first ...wire.Query) (*state.Env, []wire.Result, error) {
	results, err := conn.Exec(context.Background(), slices.Concat(first, []wire.Query{optionsQuery, k.envQuery()})...)
	if err != nil {
		return nil, nil, err
	}
	return splitEnv(conn, results)
}

// splitEnv takes results that end with those of optionsQuery and envQuery, and returns the others.
func splitEnv(conn *pool.Conn, results []wire.Result) (*state.Env, []wire.Result, error) {
	n := len(results) - 2
	e, err := makeEnv(conn, results[n+1:], readOptions(results[n]))
	return e, results[:n], err
}

func makeEnv(conn *pool.Conn, results []wire.Result, options state.Choices) (*state.Env, error) {
	var shown [][]byte
	for _, r := range results {
		shown = append(shown, r.Rows[0]...)
	}
	value := func(i int) string { return string(shown[i]) }
	e := &state.Env{SearchPath: value(0), Isolation: value(2), Choices: options, Reported: maps.Clone(conn.Params)}
	if e.Encoding = e.Reported["client_encoding"]; e.Reported["standard_conforming_strings"] != "on" || slices.Contains(unsafeEncodings, e.Encoding) {
		return nil, unsupported.Setting.Errorf(
			"a router needs standard_conforming_strings = on, and a client_encoding that a server could use, such as UTF8")
	}
	if value(3) != "0" || value(4) != "off" { // they would print the token, which is a parameter of the router's queries
		return nil, unsupported.Setting.Errorf("a router needs log_parameter_max_length_on_error = 0 and debug_print_plan = off")
	}
	role := value(1)
	if role == "none" {
		role = e.Reported["session_authorization"]
	}
	role, badRole := wire.Decode(role, e.Encoding)
	path, badPath := wire.Decode(value(0), e.Encoding)
	if err := cmp.Or(badRole, badPath); err != nil {
		return nil, err
	}
	e.Role = role
	e.Timeouts = state.Timeouts{
		Statement: state.ParseTimeout(value(5)), IdleInTransaction: state.ParseTimeout(value(6)), Idle: state.ParseTimeout(value(7)),
		Lock: state.ParseTimeout(value(8)), ClientCheck: state.ParseTimeout(value(14)),
	}
	if len(shown) > len(envNames) {
		e.Timeouts.Transaction = state.ParseTimeout(value(len(envNames)))
	}
	for _, item := range catalog.SplitPath(path) {
		if item == "$user" {
			item = role
		}
		e.Path = append(e.Path, item)
	}
	e.Reading = state.TimeReading{Zone: e.Reported["TimeZone"], Abbreviations: value(9), DateStyle: e.Reported["DateStyle"], IntervalStyle: e.Reported["IntervalStyle"]}
	e.Scope = fmt.Sprintf("%q", []any{value(0), role, e.Encoding, e.Reading, value(10), value(11), value(12), value(13)})
	return e, nil
}

// takeEnv takes the results of envQueries or envQuery.
func (k *Keeper) takeEnv(p *txn.Participant, shown []wire.Result) error {
	e, err := makeEnv(p.Conn(), shown, k.Env.Choices)
	if err == nil && e.Role != k.Env.Role {
		err = k.confirmRole(e.Role)
	}
	if err == nil {
		k.SetEnv(e)
	}
	return err
}
