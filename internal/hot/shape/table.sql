-- What deferring needs to know of table $1, in one snapshot with its digest.
WITH RECURSIVE types (number, oid, typmod) AS (
    SELECT attnum, atttypid, atttypmod FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT number, typbasetype, typtypmod FROM types JOIN pg_type USING (oid) WHERE typtype = 'd'
), family AS (
    SELECT relid AS oid, isleaf FROM pg_partition_tree($1::text::regclass) UNION SELECT $1::text::regclass, false
), code (class, oid) AS ( -- what PostgreSQL evaluates by itself when a row is written
    SELECT 'pg_constraint'::regclass, oid FROM pg_constraint
        WHERE contype = 'c' AND (conrelid IN (SELECT oid FROM family) OR contypid IN (SELECT oid FROM types))
    UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid IN (SELECT oid FROM family)
    UNION ALL SELECT 'pg_class'::regclass, oid FROM family
    UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext
        WHERE stxrelid IN (SELECT oid FROM family) AND stxnamespace <> 'cleave'::regnamespace
    UNION ALL SELECT 'pg_attrdef'::regclass, d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE adrelid = $1::text::regclass AND attgenerated <> ''
), triggers AS (
    SELECT t.*, prosrc, prolang, proconfig FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgrelid IN (SELECT oid FROM family) AND NOT tgisinternal AND tgenabled <> 'D' AND pronamespace <> 'cleave'::regnamespace
)
SELECT json_build_object(
'Width', 32767,
'Digest', cleave.table_digest(c.oid, 32767),
'Present', json_build_object('Width', relnatts, 'Digest', cleave.table_digest(c.oid, relnatts)),
'Files', cleave.table_files(c.oid),

'Obstacle', CASE
    WHEN relkind NOT IN ('r', 'p') OR relpersistence <> 'p' OR relispartition
        OR relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent))
        OR EXISTS (SELECT FROM family JOIN pg_class p USING (oid) WHERE p.relkind = 'f') THEN 'its table is unlogged, foreign, a partition or inherited'
    WHEN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid) THEN 'its table has row security or rules'
    WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND (contype = 'x' OR condeferrable AND contype IN ('p', 'u')))
        THEN 'its table has an exclusion constraint or a deferrable unique key'
    WHEN EXISTS (
        SELECT FROM pg_index, unnest(indkey::int2[], indclass::oid[], indcollation::oid[]) k (number, class, coll)
            JOIN pg_opclass o ON o.oid = class LEFT JOIN pg_collation l ON l.oid = coll
        WHERE indrelid = c.oid AND indisunique AND (NOT collisdeterministic OR NOT opcdefault AND opcname !~ '_pattern_ops$' OR number > 0
            AND EXISTS (SELECT FROM pg_attribute JOIN pg_collation a ON a.oid = attcollation
                WHERE (attrelid, attnum) = (c.oid, number) AND NOT a.collisdeterministic)))
        THEN 'a unique key has an equality of its own'
    WHEN EXISTS (SELECT FROM triggers WHERE tgenabled <> 'O' OR relkind = 'p')
        OR EXISTS (SELECT FROM pg_constraint WHERE conrelid IN (SELECT oid FROM family) AND conrelid <> c.oid AND conislocal)
        OR EXISTS (SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid
            WHERE indrelid IN (SELECT oid FROM family) AND indrelid <> c.oid AND indisunique AND NOT i.relispartition)
        THEN 'its table has a replica trigger, or partitions with triggers or with rules of their own'
    WHEN EXISTS (
        SELECT FROM code JOIN pg_depend ON (classid, objid) = (class, code.oid)
            LEFT JOIN pg_operator o ON (refclassid, refobjid) = ('pg_operator'::regclass, o.oid)
            JOIN pg_proc p ON p.oid = coalesce(o.oprcode, CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid END)
        WHERE p.provolatile <> 'i' OR p.prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')))
        THEN 'a check, index or generated column calls a function of the application'
    WHEN EXISTS (SELECT FROM code JOIN pg_constraint k ON (class, code.oid) = ('pg_constraint'::regclass, k.oid) WHERE NOT cleave.is_plain(conbin))
        THEN 'a check depends on the time or on a setting'
    END,

'Columns', (SELECT json_agg(x ORDER BY x.number) FROM (
    SELECT attname AS name, quote_ident(attname) AS quoted, attnum AS number, format_type(atttypid, atttypmod) AS type,
        format_type(b.oid, types.typmod) AS base, b.oid::int8 AS baseoid, types.typmod, b.typcategory AS category,
        b.typsend::oid <> 0 AND b.typreceive::oid <> 0 AND b.typtype NOT IN ('c', 'p')
            AND (b.oid < 16384 OR b.typtype IN ('b', 'e') AND b.typcategory <> 'A')
            AND b.typname !~ '^_?(reg|oid|bit|varbit|xid|xml)' AND (types.typmod < 0 OR b.typname NOT IN ('_varchar', '_bpchar', 'interval', '_interval')) AS portable,
        CASE WHEN attcollation <> b.typcollation THEN attcollation::regcollation::text END AS collation,
        attnotnull OR EXISTS (SELECT FROM types d JOIN pg_type USING (oid) WHERE d.number = attnum AND typnotnull) AS notnull,
        attgenerated <> '' AS generated, attidentity <> '' AS identity,
        CASE WHEN attidentity <> '' THEN format('nextval(%L::regclass)', pg_get_serial_sequence($1::text, attname))
            ELSE cleave.unshared(coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(t.typdefaultbin, 0))) END AS default,
        ARRAY(SELECT pg_get_expr(conbin, 0) FROM types d JOIN pg_constraint ON contypid = d.oid
            WHERE d.number = attnum AND contype = 'c') AS domainchecks
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        JOIN types ON number = attnum JOIN pg_type b ON b.oid = types.oid AND b.typtype <> 'd'
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = c.oid) x),

'Checks', ARRAY(
    SELECT cleave.unshared(pg_get_expr(conbin, conrelid)) FROM pg_constraint k
    WHERE conrelid = c.oid AND contype = 'c' AND to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false'
    UNION ALL
    SELECT coalesce(string_agg('(' || coalesce(pg_get_partition_constraintdef(oid), 'true') || ')', ' OR '), 'false')
    FROM family WHERE isleaf HAVING relkind = 'p'),

'Uniques', (SELECT json_agg(x ORDER BY x.name) FROM (
    SELECT indexrelid::regclass::text AS name, pg_get_expr(indpred, indrelid) AS predicate, indnullsnotdistinct AS nullsequal,
        ARRAY(SELECT pg_get_indexdef(indexrelid, n, false) FROM generate_series(1, indnkeyatts) n) AS terms,
        ARRAY(SELECT CASE WHEN opcnamespace <> 'pg_catalog'::regnamespace THEN format('OPERATOR(%s.=)', opcnamespace::regnamespace) ELSE '=' END
            FROM unnest(indclass::oid[]) WITH ORDINALITY k (oid, n) JOIN pg_opclass USING (oid) ORDER BY n) AS equals
    FROM pg_index WHERE indrelid = c.oid AND indisunique AND (indisready OR indisvalid)) x),

'Indexes', (SELECT json_agg(x ORDER BY x.name) FROM (
    SELECT i.relname AS name, pg_get_expr(indpred, indrelid) AS predicate, amname = 'btree' AS bounded,
        ARRAY(SELECT pg_get_indexdef(indexrelid, n, false) FROM generate_series(1, indnatts) n) AS terms
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
    WHERE indrelid = c.oid AND (indisready OR indisvalid) AND (num_nonnulls(indexprs, indpred) > 0 OR amname = 'btree' AND EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = indexrelid AND attlen < 0))) x),

'Published', cleave.publishes_updates(c.oid),
'RowSecurity', relrowsecurity,
'Policies', (SELECT json_agg(x ORDER BY x.name) FROM (
    SELECT polname AS name, polcmd AS command, polpermissive AS permissive,
        ARRAY(SELECT pg_get_userbyid(role) FROM unnest(polroles) role WHERE role <> 0) AS roles,
        cleave.unshared(pg_get_expr(polqual, polrelid)) AS using, cleave.unshared(pg_get_expr(polwithcheck, polrelid)) AS check
    FROM pg_policy WHERE polrelid = c.oid AND relrowsecurity AND polcmd <> 'd') x),

'PlainParents', ARRAY(
    SELECT format('%s.%I', p.relnamespace::regnamespace, p.relname) FROM pg_constraint JOIN pg_class p ON p.oid = confrelid
    WHERE conrelid = c.oid AND p.relkind = 'r' AND NOT cleave.runs_code(p.oid)),

'Triggers', (SELECT json_agg(x ORDER BY x.name) FROM (
    SELECT tgname COLLATE "C" AS name, cleave.unshared(pg_get_triggerdef(t.oid)) AS definition, cleave.unshared(prosrc) AS source,
        CASE WHEN NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting !~ '^search_path=' OR EXISTS (
            SELECT FROM pg_proc WHERE proname IN ('now', 'transaction_timestamp') AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'cleave')))
        THEN lanname END AS language
    FROM triggers t JOIN pg_language l ON l.oid = prolang WHERE tgrelid = c.oid) x))
FROM cleave.print_exactly(), pg_class c WHERE c.oid = $1::text::regclass
