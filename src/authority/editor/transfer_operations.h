// The operations between two objects: amounts, items and links. They throw Rejection.
#pragma once

#include "authority/editor/fenced_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

void transfer_amounts(FencedStore& store, const proto::Operation::Transfer& transfer);
void add_amounts(FencedStore& store, ObjectId id, std::int64_t balance, std::int64_t quantity);
void move_item(FencedStore& store, const proto::Operation::MoveItem& move);
void link_objects(FencedStore& store, ObjectId first, ObjectId second);
void unlink_objects(FencedStore& store, ObjectId first, ObjectId second);

}  // namespace nimbara
