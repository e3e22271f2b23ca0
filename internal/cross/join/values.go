package join

import (
	"encoding/binary"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// generalize turns the statement's values into parameters, so that one plan serves them all. It gives every parameter its
// own type and format, and makes one array of each long list.
func (r *Request) generalize() {
	own := r.Query.Extensible(0)
	switch r.Query = own; {
	case len(own.Params) != r.Statement.Params:
	case r.Statement.HasManyValues():
		r.condense(own)
	default:
		var literals []analyze.Literal
		r.Query.SQL, literals = r.Statement.Parameterized()
		for _, l := range literals {
			r.Query.Append([]byte(l.Text), l.OID, textFormat)
		}
	}
}

// condense gives a list's parameter the type of its values, until the plan knows better.
func (r *Request) condense(own wire.Query) {
	sql, params := r.Statement.Condensed(func(a, b int) bool {
		return own.ParamOIDs[a-1] == own.ParamOIDs[b-1] && own.ParamFormats[a-1] == own.ParamFormats[b-1]
	})
	r.Query = wire.Query{SQL: sql, ResultFormats: own.ResultFormats}
	bytesOf := func(v analyze.Value) []byte {
		if v.Param == 0 {
			return []byte(v.Text)
		}
		return own.Params[v.Param-1]
	}
	for i, values := range params {
		if values == nil {
			r.Query.Append(nil, 0, textFormat)
			continue
		}
		value, oid, format := bytesOf(values[0]), analyze.Widest(values), int16(textFormat)
		if n := values[0].Param; n != 0 {
			oid, format = own.ParamOIDs[n-1], own.ParamFormats[n-1]
		}
		if len(values) > 1 {
			elements := make([][]byte, len(values))
			for j, v := range values {
				elements[j] = bytesOf(v)
			}
			value, r.lists = arrayOf(elements, format), append(r.lists, i)
		}
		r.Query.Append(value, oid, format)
	}
}

// arrayOf leaves the type of an array in binary to labelLists.
func arrayOf(elements [][]byte, format int16) []byte {
	if format != binaryFormat {
		return literal.NullableArray(elements)
	}
	var array literal.BinaryArray
	for _, e := range elements {
		array.Add(e)
	}
	return array.Bytes()
}

// labelLists completes the arrays in binary, given the type of each list's values.
func (r *Request) labelLists(types []uint32) {
	for i, param := range r.lists {
		if r.Query.ParamFormats[param] == binaryFormat {
			binary.BigEndian.PutUint32(r.Query.Params[param][literal.ItemTypeAt:], types[i])
		}
	}
}

// compareWithArrays puts each long list's array in its place. The store has described the parameters, so the second of a
// list has the type that PostgreSQL would compare its values as.
func (c *compiler) compareWithArrays(described []uint32) {
	for _, param := range c.lists {
		own, common := c.paramTypes[param], c.paramTypes[param+1]
		if own == "" || common == "" || strings.HasSuffix(own+common, "[]") ||
			c.Query.ParamFormats[param] == binaryFormat && described[param] >= firstUserOID {
			c.fail(refusal(unsupported.LongList, "Use = ANY with an array.", "a statement that spans stores cannot have so long a list of this type"))
			return
		}
		c.listTypes = append(c.listTypes, described[param])
		c.paramTypes[param], c.paramOIDs[param] = own+"[]", 0
		array, err := analyze.ParseExpression(fmt.Sprintf("$%d::%s[]::%s[]", param+1, own, common))
		c.fail(err)
		for _, e := range find[*pg.A_Expr](c.tree) {
			if items := e.Rexpr.GetList().GetItems(); len(items) == 2 && int(items[1].GetParamRef().GetNumber()) == param+2 {
				if e.Kind, e.Rexpr = pg.A_Expr_Kind_AEXPR_OP_ANY, array; stringsOf(e.Name)[0] != "=" {
					e.Kind = pg.A_Expr_Kind_AEXPR_OP_ALL
				}
			}
		}
	}
	c.labelLists(c.listTypes)
}
