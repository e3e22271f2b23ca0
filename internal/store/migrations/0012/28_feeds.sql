CREATE TABLE cleave.left_feeds (group_id int, publication name, relation regclass);
