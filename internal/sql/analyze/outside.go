package analyze

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// A router runs a statement again after a rollback. That is right only if the rollback has taken back all that it did, so a volatile
// function whose code cannot be read counts as acting outside its transaction unless it is listed here. See journal/second-runs.md.

// rollsBack has the volatile functions of PostgreSQL and its contrib that a second run may repeat. Each changes nothing, or only what a
// rollback restores, or what a router keeps track of: settings, advisory locks, sequences and signals.
var rollsBack = strings.Fields(`
	RI_FKey_cascade_del RI_FKey_cascade_upd RI_FKey_check_ins RI_FKey_check_upd RI_FKey_noaction_del RI_FKey_noaction_upd RI_FKey_restrict_del
	RI_FKey_restrict_upd RI_FKey_setdefault_del RI_FKey_setdefault_upd RI_FKey_setnull_del RI_FKey_setnull_upd
	suppress_redundant_updates_trigger tsvector_update_trigger tsvector_update_trigger_column unique_key_recheck
	autoinc check_foreign_key check_primary_key insert_username lo_manage moddatetime triggered_change_notification

	amvalidate bernoulli blhandler brinhandler bthandler dblink_fdw_validator dintdict_init dintdict_lexize dsnowball_init dsnowball_lexize dxsyn_init
	dxsyn_lexize file_fdw_handler file_fdw_validator ginhandler gisthandler hashhandler heap_tableam_handler int_agg_final_array int_agg_state
	plpgsql_call_handler plpgsql_inline_handler plpgsql_validator postgres_fdw_handler postgres_fdw_validator spghandler system system_rows system_time
	unaccent_init unaccent_lexize

	array_sample array_shuffle clock_timestamp fips_mode gen_random_bytes gen_random_uuid gen_salt normal_rand pgp_pub_encrypt pgp_pub_encrypt_bytea
	pgp_sym_encrypt pgp_sym_encrypt_bytea random random_normal timeofday uuid_generate_v1 uuid_generate_v1mc uuid_generate_v4 uuidv4 uuidv7 xslt_process
	pg_sleep pg_sleep_for pg_sleep_until

	currval lastval nextval setval setseed set_config set_limit isn_weak pg_notify pg_cancel_backend pg_terminate_backend pg_export_snapshot
	pg_advisory_lock pg_advisory_lock_shared pg_advisory_unlock pg_advisory_unlock_all pg_advisory_unlock_shared pg_advisory_xact_lock
	pg_advisory_xact_lock_shared pg_try_advisory_lock pg_try_advisory_lock_shared pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared

	cursor_to_xml cursor_to_xmlschema query_to_xml query_to_xml_and_xmlschema query_to_xmlschema ts_rewrite ts_stat
	lo_close lo_creat lo_create lo_from_bytea lo_get lo_import lo_lseek lo_lseek64 lo_open lo_put lo_tell lo_tell64 lo_truncate lo_truncate64 lo_unlink
	loread lowrite pg_clear_attribute_stats pg_clear_relation_stats pg_extension_config_dump pg_import_system_collations pg_nextoid
	pg_replication_origin_create pg_restore_attribute_stats pg_restore_relation_stats

	current_query currtid2 pg_available_wal_summaries pg_blocking_pids pg_collation_actual_version pg_control_checkpoint pg_control_init
	pg_control_recovery pg_control_system pg_current_logfile pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn
	pg_database_collation_actual_version pg_database_size pg_get_aios pg_get_backend_memory_contexts pg_get_loaded_modules pg_get_multixact_members
	pg_get_sequence_data pg_get_shmem_allocations pg_get_shmem_allocations_numa pg_get_wait_events pg_get_wal_replay_pause_state
	pg_get_wal_resource_managers pg_get_wal_summarizer_state pg_hba_file_rules pg_ident_file_mappings pg_indexes_size pg_is_in_recovery
	pg_is_wal_replay_paused pg_isolation_test_session_is_blocked pg_jit_available pg_last_committed_xact pg_last_wal_receive_lsn pg_last_wal_replay_lsn
	pg_last_xact_replay_timestamp pg_lock_status pg_logical_slot_peek_binary_changes pg_logical_slot_peek_changes pg_ls_archive_statusdir pg_ls_dir
	pg_ls_logdir pg_ls_logicalmapdir pg_ls_logicalsnapdir pg_ls_replslotdir pg_ls_summariesdir pg_ls_tmpdir pg_ls_waldir pg_notification_queue_usage
	pg_partition_ancestors pg_partition_tree pg_prepared_xact pg_read_binary_file pg_read_file pg_read_file_old pg_relation_size
	pg_replication_origin_progress pg_replication_origin_session_is_setup pg_replication_origin_session_progress pg_safe_snapshot_blocking_pids
	pg_sequence_last_value pg_show_all_file_settings pg_show_replication_origin_status pg_stat_clear_snapshot pg_stat_file pg_stat_force_next_flush
	pg_stat_get_backend_io pg_stat_get_backend_wal pg_stat_get_io pg_stat_get_recovery_prefetch pg_stat_get_xact_blocks_fetched
	pg_stat_get_xact_blocks_hit pg_stat_get_xact_function_calls pg_stat_get_xact_function_self_time pg_stat_get_xact_function_total_time
	pg_stat_get_xact_numscans pg_stat_get_xact_tuples_deleted pg_stat_get_xact_tuples_fetched pg_stat_get_xact_tuples_hot_updated
	pg_stat_get_xact_tuples_inserted pg_stat_get_xact_tuples_newpage_updated pg_stat_get_xact_tuples_returned pg_stat_get_xact_tuples_updated
	pg_stat_have_stats pg_table_size pg_tablespace_size pg_total_relation_size pg_wal_summary_contents pg_xact_commit_timestamp
	pg_xact_commit_timestamp_origin pg_xact_status txid_status

	brin_metapage_info brin_page_items brin_page_type brin_revmap_data bt_index_check bt_index_parent_check bt_metap bt_multi_page_stats bt_page_items
	bt_page_stats dblink_build_sql_delete dblink_build_sql_insert dblink_build_sql_update dblink_current_query dblink_error_message
	dblink_get_connections dblink_get_pkey dblink_is_busy fsm_page_contents get_raw_page gin_index_check gin_leafpage_items gin_metapage_info
	gin_page_opaque_info gist_page_items gist_page_items_bytea gist_page_opaque_info hash_bitmap_info hash_metapage_info hash_page_items hash_page_stats
	hash_page_type heap_page_item_attrs heap_page_items heap_tuple_infomask_flags page_checksum page_header pg_buffercache_numa_pages
	pg_buffercache_pages pg_buffercache_summary pg_buffercache_usage_counts pg_check_frozen pg_check_visible pg_freespace pg_get_logical_snapshot_info
	pg_get_logical_snapshot_meta pg_get_wal_block_info pg_get_wal_record_info pg_get_wal_records_info pg_get_wal_records_info_till_end_of_wal
	pg_get_wal_stats pg_get_wal_stats_till_end_of_wal pg_logdir_ls pg_old_snapshot_time_mapping pg_prewarm pg_relpages pg_stat_statements
	pg_stat_statements_info pg_visibility pg_visibility_map pg_visibility_map_summary pgrowlocks pgstatginindex pgstathashindex pgstatindex pgstattuple
	pgstattuple_approx postgres_fdw_get_connections ssl_cipher ssl_client_cert_present ssl_client_dn ssl_client_dn_field ssl_client_serial
	ssl_extension_info ssl_is_used ssl_issuer_dn ssl_issuer_field ssl_version tuple_data_split verify_heapam`)

var (
	// These extensions, which are not PostgreSQL's, keep to their transactions.
	transactional = []string{"pg_cron", "pg_partman", "pg_uuidv7", "pgaudit", "pgrouting", "postgis", "postgis_raster", "postgis_topology", "vector"}
	// Trusted languages can reach out only by SQL, and Python only by these words.
	trustedLanguages = []string{"", "sql", "plpgsql", "plperl", "pltcl", "plv8"} // a temporary function with a standard body names none
	pythonReachesOut = regexp.MustCompile(`\b(import|open|exec|eval|compile|[GS]D)\b|__`)

	makesSlot = regexp.MustCompile(`^pg_(create|copy)_(logical|physical)_replication_slot$`)
	readsSlot = regexp.MustCompile(`^pg_(logical_slot_|replication_slot_advance)`)
	// ofSlots matches any other use of the slots or the origins, which a next primary must have as the client has left them.
	ofSlots = regexp.MustCompile(`^pg_((create|copy)_logical_replication_slot|drop_replication_slot|` +
		`replication_origin_(advance|create|drop|progress|session_progress)|show_replication_origin_status)`)
)

const emitMessage = "pg_logical_emit_message"

// actsOutside says whether a function's own code may do what no rollback undoes. A call of emitMessage goes by its argument.
func actsOutside(f *catalog.Function) bool {
	switch {
	case !f.Volatile || f.Aggregate || f.Builtin && f.Name == emitMessage:
		return false
	case f.Builtin || f.Language == "c" || f.Language == "internal":
		return !slices.Contains(rollsBack, f.Name) && !slices.Contains(transactional, f.Extension) && f.Result != "uuid" &&
			(f.Schema != "pg_catalog" || !strings.HasPrefix(f.Name, "cleave_"))
	case strings.HasPrefix(f.Language, "plpython"):
		return pythonReachesOut.MatchString(f.Source)
	}
	return !slices.Contains(trustedLanguages, f.Language)
}

func (a *analysis) outsideInFunction(f *catalog.Function) {
	if actsOutside(f) {
		a.plan.Outside = "a function in " + f.Language
		if f.Name != "" {
			a.plan.Outside = "function " + f.Name
		}
	}
	if f.Builtin {
		a.stateInName(f.Name)
	}
}

func (a *analysis) outsideInCopy(n *pg.CopyStmt) {
	if n.IsProgram {
		a.plan.Outside = "a program"
	}
}

// stateInName takes a built-in function's name, or a word of dynamic SQL.
func (a *analysis) stateInName(name string) {
	l := &a.plan.State
	l.UsesSlots, l.ReadsSlot = l.UsesSlots || ofSlots.MatchString(name), l.ReadsSlot || readsSlot.MatchString(name)
	switch name {
	case "pg_backup_start": // which only the same connection can end
		l.Stays = true
	case "pg_replication_origin_session_setup", "pg_replication_origin_session_reset":
		l.SetsOrigin, l.Stays = true, true
	case "pg_replication_origin_session_is_setup": // which a trigger may ask in any store, as long as the answer is no
		l.AsksOrigin, a.plan.SystemCatalog = true, true
	}
}

// outsideInMessage takes the argument that says whether a logical message is transactional, or nil if that is not known.
func (a *analysis) outsideInMessage(s scope, transactional *pg.Node) {
	if is, known := a.boolean(s, transactional); !is || !known {
		a.plan.Outside = "function " + emitMessage
	}
}

// temporarySlot keeps a session's connection if a call may make a slot that belongs to it.
func (a *analysis) temporarySlot(s scope, function string, args []*pg.Node) {
	if !makesSlot.MatchString(function) {
		return
	}
	for i, arg := range args {
		if named := arg.GetNamedArgExpr(); named != nil && named.Name == "temporary" || named == nil && i == 2 {
			is, known := a.boolean(s, cmp.Or(named.GetArg(), arg))
			a.plan.State.Stays = a.plan.State.Stays || is || !known
		}
	}
}

// boolean returns the value of such a constant, and records that the plan depends on it.
func (a *analysis) boolean(s scope, n *pg.Node) (value, known bool) {
	c := uncast(n).GetAConst()
	if c.GetBoolval() != nil && s.own {
		a.pinned[int(c.Location)] = true
	}
	return c.GetBoolval().GetBoolval(), c.GetBoolval() != nil
}

// outsiders are the names by which dynamic SQL could come to act outside its transaction.
type outsiders struct {
	names map[string]bool // of functions and relations, in lower case
	added string          // one of those functions that the application has added, if there is any
}

func (o outsiders) in(text string) string {
	for _, word := range words.FindAllString(strings.ToLower(text), -1) {
		if o.names[word] {
			return word
		}
	}
	return ""
}

func (c *Cache) findOutsiders() outsiders {
	o := outsiders{names: map[string]bool{}}
	isOne := func(f *catalog.Function) bool { return o.names[strings.ToLower(f.Name)] }
	uses := func(d catalog.Dependencies) bool {
		return slices.ContainsFunc(d.Functions, isOne) || slices.ContainsFunc(slices.Concat(d.Reads, d.Writes), func(r *catalog.Relation) bool { return o.names[strings.ToLower(r.Name)] })
	}
	for known := -1; known < len(o.names); {
		known = len(o.names)
		for _, f := range c.catalog.AllFunctions() {
			if f.Schema == "cleave" || isOne(f) {
				continue
			}
			if actsOutside(f) && !f.Builtin && !slices.Contains(stateless, f.Extension) { // which only reset statistics, or mend the server
				o.added = f.Name
			}
			if actsOutside(f) || !f.Builtin && f.Language != "c" && (uses(f.Uses) || o.in(f.Source) != "") {
				o.names[strings.ToLower(f.Name)] = true
			}
		}
		for _, r := range c.catalog.Relations {
			if !r.System && (r.Kind == catalog.ForeignTable || uses(r.Query) || uses(r.Rules) || slices.ContainsFunc(r.Triggers, func(t *catalog.Trigger) bool { return isOne(t.Function) })) {
				o.names[strings.ToLower(r.Name)] = true
			}
		}
	}
	return o
}

// outsideInDynamicSQL goes by the names in a statement's strings. If the text could be anything, it goes by whether the database has been given any means.
func (a *analysis) outsideInDynamicSQL() {
	p := a.plan
	if !p.Opaque || p.Outside != "" || a.xmin.dynamic == nil && !p.State.FreeSQL {
		return
	}
	if p.Outside = a.cache.outsideIn(strings.Join(a.xmin.dynamic, " ")); p.Outside == "" && p.State.FreeSQL && p.State.ComputesSQL && a.cache.outsiders().added != "" {
		p.Outside = "dynamic SQL that may call " + a.cache.outsiders().added
	}
}

func (c *Cache) outsideIn(text string) string {
	if name := c.outsiders().in(text); name != "" {
		return "dynamic SQL that names " + name
	}
	return ""
}

// Outside is Plan.Outside for one run of a statement, whose values may become dynamic SQL.
func (c *Cache) Outside(st Statement, params [][]byte) string {
	if st.Outside != "" || !st.State.PassesText {
		return st.Outside
	}
	return c.outsideIn(st.SQL + " " + string(bytes.Join(params, []byte{' '})))
}
