package checkouts_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	patience     = time.Minute // for any one answer
	firstUserOID = 16384       // later OIDs differ from one server to the next
)

// statement is SQL, its parameters, and in the end its answer.
type statement struct {
	sql  string
	args []any // numbers and strings

	sees int  // the product whose state its first value shows; the value rises with every order of it
	racy bool // it reads the hot row without its lock

	columns, tag string
	rows         [][]string
	code, detail string // the SQLSTATE with any constraint's name, and the message
}

// value is the first value of the answer.
func (s *statement) value() string {
	if len(s.rows) == 0 || len(s.rows[0]) == 0 {
		return ""
	}
	return s.rows[0][0]
}

func (s *statement) number() float64 {
	n, _ := strconv.ParseFloat(s.value(), 64)
	return n
}

func (s *statement) affected() int { return int(pgconn.NewCommandTag(s.tag).RowsAffected()) }

// retryable says whether the client was told to run its transaction again.
func (s *statement) retryable() bool { return s.code == "40001" || s.code == "40P01" }

func (s *statement) take(result *pgconn.Result) {
	for _, f := range result.FieldDescriptions {
		s.columns += fmt.Sprintf("%s:%d ", f.Name, min(f.DataTypeOID, firstUserOID))
	}
	for _, row := range result.Rows {
		values := make([]string, len(row))
		for i, value := range row {
			if values[i] = string(value); value == nil {
				values[i] = "NULL"
			}
		}
		s.rows = append(s.rows, values)
	}
	s.tag = result.CommandTag.String()
}

func (s *statement) fail(err error) {
	s.code, s.detail = "lost", err.Error()
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		s.code, s.detail = strings.TrimSpace(pgErr.Code+" "+pgErr.ConstraintName), strings.TrimSpace(pgErr.Message+" "+pgErr.Detail)
	}
}

// session is one connection, which sends every statement in one protocol.
type session struct {
	conn     *pgconn.PgConn
	protocol string
	prepared map[string]*pgconn.StatementDescription
}

func (s *session) close() { _ = s.conn.Close(context.Background()) }

// run sends one statement, and waits for its answer.
func (s *session) run(sql string, args ...any) *statement {
	st := &statement{sql: sql, args: args}
	s.send(st)
	return st
}

// send sends the statements in one flight, and returns those that were answered. Only the last can have failed.
func (s *session) send(flight ...*statement) []*statement {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	results, err := s.exchange(ctx, flight)
	answered := 0
	for ; answered < len(results) && answered < len(flight) && results[answered].Err == nil; answered++ {
		flight[answered].take(results[answered])
	}
	if err == nil {
		return flight[:answered]
	}
	answered = min(answered, len(flight)-1)
	flight[answered].fail(err)
	return flight[:answered+1]
}

func (s *session) exchange(ctx context.Context, flight []*statement) ([]*pgconn.Result, error) {
	var script []string
	var batch pgconn.Batch
	for _, st := range flight {
		values := make([][]byte, len(st.args))
		for i, arg := range st.args {
			values[i] = fmt.Append(nil, arg)
		}
		switch s.protocol {
		case "literals", "script":
			script = append(script, literals(st.sql, st.args))
		case "unnamed", "pipeline":
			batch.ExecParams(st.sql, values, nil, nil, nil)
		default:
			described, err := s.prepare(ctx, st.sql)
			if err != nil {
				return nil, err
			}
			var formats []int16
			if s.protocol == "binary" {
				formats = toBinary(values, described.ParamOIDs)
			}
			batch.ExecPrepared(described.Name, values, formats, nil)
		}
	}
	if script != nil {
		return s.conn.Exec(ctx, strings.Join(script, "; ")).ReadAll()
	}
	return s.conn.ExecBatch(ctx, &batch).ReadAll()
}

func (s *session) prepare(ctx context.Context, sql string) (*pgconn.StatementDescription, error) {
	if s.prepared[sql] == nil {
		described, err := s.conn.Prepare(ctx, fmt.Sprint("s", len(s.prepared)), sql, nil)
		if err != nil {
			return nil, err
		}
		s.prepared[sql] = described
	}
	return s.prepared[sql], nil
}

// toBinary rewrites the integers among the values, and returns the format of each value.
func toBinary(values [][]byte, types []uint32) []int16 {
	formats := make([]int16, len(values))
	for i, oid := range types {
		n, err := strconv.ParseInt(string(values[i]), 10, 64)
		if size := map[uint32]int{pgtype.Int4OID: 4, pgtype.Int8OID: 8}[oid]; size > 0 && err == nil {
			values[i], formats[i] = binary.BigEndian.AppendUint64(nil, uint64(n))[8-size:], pgtype.BinaryFormatCode
		}
	}
	return formats
}

var parameter = regexp.MustCompile(`\$\d+`)

func literals(sql string, args []any) string {
	return parameter.ReplaceAllStringFunc(sql, func(name string) string {
		n, _ := strconv.Atoi(name[1:])
		if text, ok := args[n-1].(string); ok {
			return "'" + text + "'"
		}
		return fmt.Sprint(args[n-1])
	})
}
