CREATE TABLE cleave.leaving_feeds (group_id int, publication name, relation regclass, PRIMARY KEY (group_id, publication, relation));

CREATE TABLE cleave.arriving_feeds (
    slot         name PRIMARY KEY,
    group_id     int    NOT NULL,
    publications name[] NOT NULL,
    source       text   NOT NULL,
    source_slot  name   NOT NULL
);
