package check

import (
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// surveyor is the first store as a routine.Surveyor.
type surveyor struct {
	ctx  context.Context //nolint:containedctx // it lasts for one check
	ask  *planners
	path []string
}

// withoutStrings puts NULL in place of each, since to read one could run the checks of a domain. Both take the type that their place wants.
func withoutStrings(sql string) (string, error) {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return "", err
	}
	keywords := map[*pg.Node]bool{}
	analyze.Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.FuncCall:
			keywords[keywordOf(n)] = true
		case *pg.Node:
			if n.GetAConst().GetSval() != nil && !keywords[n] {
				n.Node = &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}
			}
		}
		return true
	})
	if sql, err = analyze.Print(tree); err != nil {
		return "", errors.New(err.Error()) // which is no refusal, since a router does not print it so
	}
	return sql, nil
}

func (s surveyor) Describe(sql string) (fields []pgproto3.FieldDescription, err error) {
	if sql, err = withoutStrings(sql); err != nil {
		return nil, err
	}
	s.ask.path = s.path
	described, err := s.ask.describe(s.ctx, sql)
	if err != nil {
		return nil, err
	}
	for _, f := range described.Fields {
		fields = append(fields, pgproto3.FieldDescription{Name: []byte(f.Name), DataTypeOID: f.DataTypeOID, TypeModifier: f.TypeModifier})
	}
	return fields, nil
}

func (s surveyor) TypeName(oid uint32, modifier int32) (string, error) {
	results, err := s.ask.Exec(s.ctx, 0, wire.Text(`SELECT format_type($1, $2)`, strconv.FormatUint(uint64(oid), 10), strconv.Itoa(int(modifier))))
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// Holds is given only what the planner makes a constant of before it looks at any of the application's functions.
func (s surveyor) Holds(condition string) (holds bool, _ error) {
	s.ask.path = s.path
	err := s.ask.underPath(s.ctx, func(conn *pgconn.PgConn) error {
		sql, err := withoutStrings("SELECT " + condition)
		if err != nil {
			return err
		}
		result := conn.ExecParams(s.ctx, sql, nil, nil, nil, nil).Read()
		holds = result.Err == nil && string(result.Rows[0][0]) == "t"
		return result.Err
	})
	return holds, err
}
